# `ftnat reload` on a member restored a replaced peer's address

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** With a full disk, the new member was then refused.
- **Cause.** A reload without a version set the peer addresses.
- **Fix.** On a member it does not.
- **Test.** Only the tester's script.
- **Cost.** None.
