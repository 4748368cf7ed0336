# Copies of fragments took the buffers of PCP responses

- **Found by** a model, area: limits.
- **Symptom.** Beside one source whose packets the NAT fragments, others lost up to 58% of their PCP responses on a ring.
- **Cause.** The copies wait for the port's few own buffers and take each free one. A response tried once.
- **Fix.** A response waits for a buffer, as an overflowed frame does, for up to 100 ms.
- **Test.** `LateRequest.APcpResponseWaitsForABuffer`.
- **Cost.** The worker releases no other held frame during that wait.
