#include <cstdlib>

namespace {

// Before the static initializer that reads it.
[[gnu::constructor(101)]] void enable_next_release() {
  setenv("FTNAT_MUTATION", "next_release", 1);  // NOLINT(concurrency-mt-unsafe): no thread runs yet.
}

}  // namespace
