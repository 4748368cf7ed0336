# K121: a subscriber holds blocks of five times its quota

**Found by** an independent tester (a model), area `stress`.

**Symptom.** All flows of a subscriber with a quota of 16,384 ports expired and reopened six times. It then held 81,920 ports on five addresses.

**Cause.** A subscriber without a mapping leaves an overloaded address. Its own quarantined blocks were that load, and each move left them behind.

**Fix.** It leaves for load only while it has one allocated block, or up to 8 that make at most an eighth of its quota. Its blocks on active addresses
thus exceed those of its quota by no more than that. Never leaving with an allocated block would be exact, but would keep a subscriber that sends one
DNS query a minute from ever reaching an added address.

**Test.** `SubscriberLimits.ExpiredMappingsLeaveNoMultipleOfTheQuotaInQuarantine`.

**Cost.** A subscriber with more blocks moves only after their quarantine. It has their ports until then.
