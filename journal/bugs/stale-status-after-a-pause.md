# A deposed primary reported `protected` just after a pause

**Found by** an independent tester (a model), area operator, once in 30 pauses, on the admin socket.

**Symptom.** A `status` request that had waited for a paused primary said that it served and was protected, although another node had taken over.

**Cause.** The link task ran the request before the Member's next step, so the Member still had the time and the heartbeats from before the pause.

**Fix.** A status is read only after a whole step that began after its request.

**Test.** `HistoryTest.AStatusThatWaitedForAPausedPrimaryIsNotFromBeforeThePause`: 12 of its 30 pauses fail with a plain `post`.

**Cost.** One more step of the link task for each status.
