# A flood of PCP requests or fragments suppressed other subscribers' ICMP errors

- **Found by** a model, area: core (`s3-core/pcp_flood_suppresses_icmp_errors`).
- **Symptom.** Beside one subscriber's 300,000 PCP requests a second, others lost 48 to 97% of their ICMP 3/4 errors, and no counter showed it.
- **Cause.** PCP responses, copies and fragments wait for the port's own buffers, so they took each one that returned. An error or a RST cannot wait.
- **Fix.** Those frames get a buffer only while the worker holds 32 for errors and RSTs. An error that still finds none counts as `no_buffer`. The script then lost no error, with either `output_commit`.
- **Tests.** `RingBufferShortage.PcpResponsesLeaveBuffersForIcmpErrors` and `FragmentsLeaveBuffersForIcmpErrors`.
- **Cost.** On the ring, waiting frames have 96 buffers instead of 128. Steady packets allocate nothing.
- **Rejected.** A rate for each subscriber's PCP responses, which leaves the fragments. Returning the reserve after each burst, since a ring's buffer is free only once the far end has seen it.
