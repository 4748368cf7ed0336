# `control_queue` on a device without an RSS table dropped a share of the flows

- **Found by** an independent tester (a model), area: network (`open-network/control_queue_drops_traffic`).
- **Symptom.** With two queues, 106 of 200 flows arrived. Nothing counted the rest, and the group was `protected`.
- **Cause.** `check_control_queue` passed a device whose table it could not read, and the XDP program drops traffic on a queue without a socket.
- **Fix.** Such a start is refused, with the key to change.
- **Test.** `XdpSocketsTest.AControlQueueNeedsAnRssTable`, and `control_queue_drops_traffic` of `tests/known_bugs`.
- **Cost.** A node with that setting on such a device needs its file edited before the upgrade. A table that is changed while the node runs is not checked.
