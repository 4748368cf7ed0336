// The BPF programs that the build compiles from *.bpf.c and embeds in the executable.
#pragma once

#include <memory>

#include "base/types.h"

struct bpf_object;
struct bpf_program;

namespace ftnat::port {

class BpfProgram {
 public:
  enum class Kind : std::uint8_t { kSteering, kSwitchFilter };

  // Loads the program into the kernel with `constants` as the contents of its read-only data.
  BpfProgram(Kind kind, Bytes constants);

  [[nodiscard]] bpf_program* get() const;
  [[nodiscard]] int get_map_descriptor(const char* name) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace ftnat::port
