# The memory check omitted the buffers of each worker

- **Found by** a model, area: review of the start.
- **Symptom.** A node that passed the check could need up to 178 MiB more than it had counted, with 64 workers.
- **Cause.** The check had the tables, the log and a load's buffers, but neither the streams nor the heap reserve of 2 MiB for each worker and the link thread.
- **Fix.** It counts both. The other half of the review's row R8 was gone already: a load unpacks pieces of 4 MiB instead of whole files. One reader of a foreign layout's logs still took ENOMEM for damage, and no longer does.
- **Test.** `MemoryCheckTest.CountsTheBuffersOfEachWorker`.
- **Cost.** None.
