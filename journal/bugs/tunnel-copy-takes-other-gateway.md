# A copied frame left by another gateway

- **Found by** an independent tester (a model), area core, from reading.
- **Symptom.** With several gateways, a held copy, a cached fragment or a packet that the NAT fragments left by the gateway of the last received frame. It could so overtake its flow's other packets, or be overtaken. Only the test below has shown it.
- **Cause.** `TunnelQueue` kept a frame's gateway in an array by buffer, which the buffer's next use overwrote, and had no `inherit_path`.
- **Fix.** The handle has the gateway in its upper bits, as the ring's has the link.
- **Test.** `TunnelTest.ACopyReturnsByTheGatewayOfItsFreedOriginal`.
- **Cost.** A shift and a mask for each frame, in place of an array access.
