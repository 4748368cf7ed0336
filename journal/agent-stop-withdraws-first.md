# A stopping agent withdrew before the successor announced

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 8 of 8 stops left no route for 56 to 139 ms.
- **Cause.** It waited only while its node answered, and a node closes its sockets before it hands over.
- **Fix.** It waits while the process runs, for at most a second.
- **Test.** Only the tester's script: a small node exits too soon for a test to tell.
- **Cost.** None.
