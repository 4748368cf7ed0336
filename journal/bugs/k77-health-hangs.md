# K77: `/health` never answers while the link thread is stalled

**Found by** an independent tester (a model), area `tunnel`.

**Symptom.** With the link thread stopped, a request for `/health` got no response.

**Cause.** The status comes from the link thread, and the HTTP thread waited for it with no timeout.

**Fix.** The handler has a thread of its own. The server answers 503 if it has not returned within 2 s, whichever thread it waits for.

**Test.** `HttpServerTest.HealthIsUnavailableWhileTheStatusBlocks`, which fails with the old server.
