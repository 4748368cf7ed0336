# SIGHUP killed a node

- **Found by** an independent tester (a model), area: core.
- **Symptom.** The node died with no handover, and systemd counts that signal as a clean exit.
- **Cause.** The default action.
- **Fix.** Nodes, gateways and agents block it. `ftnat up` and `ftnat fleet up` still end with their terminal.
- **Test.** `OperationsElections.AHangupSignalDoesNotEndANode`.
- **Cost.** None.
