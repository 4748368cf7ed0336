# A recovered shard denied every new connection

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 0 of 2,000 new flows passed. A regression of [the fix for a moved address](refused-reload-keeps-moved-address.md).
- **Cause.** The agent removed every address outside its file, but ended only the connections of the moved one.
- **Fix.** It removes only the moved one.
- **Test.** Only the tester's script.
- **Cost.** None.
