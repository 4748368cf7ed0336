# Two wrong clocks that agree

- **Found by** the project's journal ([audit-clocks.md](../audit-clocks.md)); the manual states it.
- **Symptom.** If two clocks are wrong by the same amount, a lookup is certain and can name the wrong subscriber.
- **No fix is possible within the group.** Nodes observe only the differences between their clocks. Two clocks that are an hour ahead of a right one give
  the same observations as one clock that is an hour behind two right ones. The manual promises a certain answer in the second case, so any
  rule gives it in the first. Three equally wrong clocks show nothing at all. Only an outside time source can tell, which is NTP's job.
- **Errors up to 100 ms** still count as none. Of agreeing clocks the earliest gives the time, so a holding starts and ends up to 200 ms early, and never
  late. A block is released at least 1.25 s after its last connection's deadline, plus its quarantine. Making those 200 ms uncertain would make the lookup of every first packet uncertain.
