# A fleet placed members without regard to memory

- **Found by** a model, area: fleet (`open-fleet/placement_exceeds_memory`, R4).
- **Symptom.** A new shard and a replacement each put a second member on machines that had memory for one.
- **Cause.** The allocator counted only slots, and a machine without members reported no memory.
- **Fix.** Each agent reports its memory in `live/memory/`, a key that 0.5.0 ignores. `rank_machines`, which serves new shards, replacements and moves alike, leaves out a machine that would be overcommitted.
  It and `apply` also leave the 192 MiB that a start needs, without which a file could pass and its members not start (a lead of a model, area: operator; `FleetAgentTest.ApplyRefusesATableThatLeavesNoMemoryForItsStart`).
- **Test.** `FleetPlanner.PlacesNoMemberBeyondAMachinesMemory`. The original script no longer gets through its setup, since a start now also counts 192 MiB of buffers, and its machines have 120.
  The copy in `tests/known_bugs` has machines of 500 MiB and a log of 256, so that one member still fits and two do not.
- **Cost.** A shard stays degraded if no machine has the memory for a replacement. A spare of 0.5.0 reports none, and counts as large enough.
