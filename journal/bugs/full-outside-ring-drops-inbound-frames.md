# A full transmit ring dropped the other link's frames too

- **Found by** an independent tester (a model), area: network (`full_outside_ring_drops_inbound_frames`), and by a model's review of the code.
- **Symptom.** While an upload saturated the uplink, 649 to 862 of about 4,000 inbound packets were lost on the idle inside link.
- **Cause.** `transmit()` could report only a prefix of its burst as sent, so it ended at the first refused frame.
- **Fix.** It refuses that frame alone, and `get_refused_indexes()` tells the worker which counts to omit.
- **Test.** `EthernetQueueTest.AFullRingRefusesNoFrameOfTheOtherSide`, `WorkerTest.AFrameBehindARefusedOneIsCounted`.
- **Cost.** None while no frame is refused.
