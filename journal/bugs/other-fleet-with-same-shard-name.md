# `lookup --fleet` trusted another fleet's catalog with an equal shard name

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** It was certain that nobody held a used port.
- **Cause.** Only shard names identified the fleet.
- **Fix.** A catalog counts only if the agent's desired state beside it may be of the file's fleet.
- **Test.** `LookupCommand.TheListOfAnAgentInAnotherFleetProvesNothing`.
- **Cost.** None.
