# K31: a page fault can wait for a disk

**Found** in the project's journal.

**Symptom.** None was observed. Under memory pressure the kernel evicts code that has not run lately, such as a takeover's, and reads it from a disk that may hang.

**Cause.** The program's pages were not locked.

**Fix.** A node locks the loaded segments of the program and its libraries at its start. Without `CAP_IPC_LOCK` it locks what its limit allows, and logs that. The gateway does not lock its pages.

**Test.** `OperationsProgramPages.TheKernelCannotEvictANodesCode`.

**Cost.** About 32 MB stay resident, shared by the nodes of a machine.
