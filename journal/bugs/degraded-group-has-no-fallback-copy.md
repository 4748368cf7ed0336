# A node that started in a degraded group had no fallback

- **Found by** a model, area: the operator's tools, by reading.
- **Symptom.** After a clean restart while a peer was down, the node had no `running.toml`. A crash with a pending edit in its file then kept it out.
- **Cause.** The copy was first written once the group was `protected`.
- **Fix.** A node that serves or follows a primary writes it too, unless that would replace a different copy, which the absent peer may need.
- **Test.** `OperationsFallback.ANodeThatStartedInADegradedGroupHasACopyToo`.
- **Cost.** One read of the copy at a start.
