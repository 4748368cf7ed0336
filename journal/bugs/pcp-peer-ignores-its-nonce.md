# A PCP PEER did not check its nonce

- **Found by** a model, in the manual's list of deviations; it is part of K46.
- **Symptom.** A PEER with another nonce succeeded, where RFC 6887, section 12.3, demands `NOT_AUTHORIZED`.
- **Cause.** The connection's row had no nonce.
- **Fix.** From format level 1 the first PEER stores 16 bits of its nonce's hash in the row's auxiliary word, which an open connection does not use. The request has no room for more without a new message.
- **Test.** `Pcp.APeerWithAnotherNonceIsNotAuthorizedUntilTheConnectionEnds`, the former expected failure, and `TheFirstPeerOfAnExistingConnectionSetsItsNonce`. `Pcp.ExpectedFailureAtLevelZeroAPeerWithAnotherNonceSucceeds` shows level 0.
- **Cost.** One more record for a connection's first PEER. One other nonce in 65,535 passes, and a RST that a segment undoes erases the nonce. Both allow only what a packet of that connection does too.
