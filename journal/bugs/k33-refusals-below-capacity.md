# K33: refusals below the capacity (one of four cases explained)

- **Found in** [the project's own runs](../targets-of-0.5.0.md#not-explained), and reproduced by a model.
- **Reproduction.** `evening-peak.toml --scale 0.02 --workers 2` on two CPUs, beside four busy loops. The build from before the speed work dropped 16,182 packets as `overload`, and lost 6,289 outside its outage. Without the loops it passed.
- **Likely cause.** A worker that had lost its CPU took the burst that followed for an overload, and refused its deferred openings. The drops were not traced one by one.
- **Fix.** None of its own. With 4e29f8a7, which refuses only once deferral does not suffice, and with the other changes of that day, one such run dropped 6 and lost none.
  It still failed, since its generator fell 639 ms behind, so it is weak evidence.
- **Open.** The cases of `--port dpdk`, of `measure_connection_records.py` and of 500,000 subscribers were not run.
