"""A library for LD_PRELOAD that offsets the wall clock."""
import subprocess

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec* time) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(id, time);
  if (id == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return result;
}
"""


def compile_clock_library(directory, offset_s):
    """Writes clock.so to `directory`, and returns its path."""
    path = directory / "clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-x", "c", "-", "-o", path],
                   input=CLOCK_SOURCE, text=True, check=True)
    return path
