# A peer's verdict releases a fragment that the peer has not verified

**Found by** an independent tester (a model), area `connectors`.

**Symptom.** Two interleaved datagrams had one identification, and their second fragments reached another node than the rest. In 10 of 10 rounds, 1,480 bytes went to the wrong subscriber.

**Cause.** The verdict named only the number of bytes that it covered. The node had meanwhile replaced its fragment by one of the same length.

**Fix.** The verdict also names the sum of those bytes. A report grows from 64 to 80 bytes, with the fields of two other fixes.

**Test.** `FragmentIdentity.APeersVerdictDoesNotCoverAReplacedFragment` fails without the fix. The tester's script and its control pass.
