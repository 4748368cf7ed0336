# A fragmented UDP datagram with bytes after its UDP length is lost

**Found by** an independent tester (a model), area `fixes of packets`. It was a regression of [K11](k11-fragment-misdelivery.md).

**Symptom and cause.** The cache took the UDP length as the datagram's exact length, so a datagram with UDP options lost its last fragment.

**Fix.** The UDP length is a minimum. It stays exact only for an inbound datagram without a checksum, where nothing else tells two subscribers' datagrams apart.

**Test.** `FragmentIdentity.BytesAfterTheUdpLengthPass` fails without the fix. The tester's script and its control pass.
