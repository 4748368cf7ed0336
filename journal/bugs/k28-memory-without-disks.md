# Memory grew while no disk worked

- **Found in** the project's notes.
- **Symptom.** With `wait_for_disk` and three failed disks, one node grew by 3.6 to 11.4 MB in 40 s.
- **Cause.** The primary went on running requests, and every node kept the answers and an entry for each batch until their release.
- **Fix.** The primary runs no request while the group clock is stopped, that is from about 500 ms after the last release. Requests then wait in each worker's backlog, which meanwhile drops them beyond 128 KiB.
  With its usual 16 MiB, the primary still grew by 31 MB in four minutes.
  Batches without answers share one entry.
- **Test.** `DiskOutageTest.ThePrimaryStopsProducingAnswersThatItMustKeep`.
- **Cost.** None while disks work.
