# A stopping agent withdrew before the successor announced

- **Found by** an independent tester (a model), area: fixes of the operator's tools.
- **Symptom.** 8 of 8 stops left no route for 56 to 139 ms.
- **Cause.** It waited only while its node answered, and a node closes its sockets before it hands over.
- **Fix.** It waits for the whole second.
- **Test.** `test_a_former_primary_keeps_its_routes_for_a_second`.
- **Cost.** None.
