# `ftnat reload` fails after it has applied the file

**Found by** `OperationsElections.ASlowReloadEnds`, under ThreadSanitizer. It was a regression of [K1](k1-durable-commands.md).

**Symptom.** The settings were in force, and the command exited with "this node is not the primary".

**Cause.** After the group's reload, the command asks each other local node to read its file. If that node was the primary, it now confirmed the unchanged settings, and an election during that was an error.

**Fix.** A node that is deposed before it has tried any change answers as a replica does.

**Test.** The same one. It shows the bug only if an election falls into that step.
