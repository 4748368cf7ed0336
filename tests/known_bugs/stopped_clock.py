"""Simulates a suspended machine: a preloaded library subtracts an offset from CLOCK_MONOTONIC_RAW."""
import os
import signal
import struct
import subprocess


CLOCK_LIBRARY_SOURCE = """
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto read_clock = (int (*)(clockid_t, timespec*))dlsym(RTLD_NEXT, "clock_gettime");
  static const auto offset_s =
      (volatile long*)mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("OFFSET_FILE"), O_RDONLY), 0);
  if (clock != CLOCK_MONOTONIC_RAW) return read_clock(clock, time);
  long first_offset_s;
  do {
    first_offset_s = *offset_s;
    read_clock(clock, time);
  } while (first_offset_s != *offset_s);
  time->tv_sec -= first_offset_s;
  return 0;
}
"""


def install_clock_library(lab, host):
    """Applies to the host's next process."""
    library_path, offset_path = lab.directory / "clock.so", lab.directory / f"{host}.offset"
    offset_path.write_bytes(bytes(8))
    subprocess.run(
        ["g++", "-shared", "-fPIC", "-xc++", "-o", library_path, "-"],
        input=CLOCK_LIBRARY_SOURCE,
        text=True,
        check=True,
    )
    lab.command_prefixes[host] = ["env", f"LD_PRELOAD={library_path}", f"OFFSET_FILE={offset_path}"]


def suspend_process(lab, host, uncounted_s):
    """Stops the process until SIGCONT. Its clock omits uncounted_s, for which it must stay stopped."""
    process = lab.processes[host]
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
    with open(lab.directory / f"{host}.offset", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), struct.pack("q", struct.unpack("q", file.read(8))[0] + uncounted_s), 0)
