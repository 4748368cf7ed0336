# A collector that hung and was restarted lost events

- **Found by** an independent tester (a model), area: operator.
- **Symptom.** After a hang of 100 s, rsyslog lacked 181 of 473 allocations, with no error and no dropped count.
- **Cause.** Its kernel went on acknowledging, and 60 s later a batch was settled.
- **Fix.** Only an orderly close shows that a collector has read its buffer. So before a batch is settled, the sender shuts its side down, connects again, and waits for the collector's FIN. Repeating a whole receive buffer's worth at each takeover was not chosen: that is up to a million events.
- **Test.** `CollectorSenderTest.NothingIsSettledBeforeTheCollectorHasReadIt`.
- **Cost.** A busy collector gets a new connection each minute. One that never closes a connection at its end counts as failing, and gets up to 4 million events again after a takeover. A proxy's FIN says nothing about the collector behind it.
