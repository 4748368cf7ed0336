# A 1.5 MB admin request hung its handler

- **Found by** an independent tester (a model), area: tunnel and sockets.
- **Symptom.** A request with 500,000 empty objects got no reply, kept a CPU busy and blocked SIGTERM.
- **Cause.** With a callback, nlohmann's parser scans the parent array at the end of each object.
- **Fix.** Parse without a callback, which does not recurse, and check the depth afterwards.
- **Test.** `AdminServerTest.AnswersARequestWithManyObjects`.
- **Cost.** None.
