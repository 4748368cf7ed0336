// The BPF programs that the build compiles from *.bpf.c and embeds in the executable.
#pragma once

#include <memory>

#include "base/types.h"

// Defines <name>_start and <name>_end around the object file that embed_bpf_object() of bpf.cmake compiles.
#define FTNAT_EMBED_BPF_OBJECT(name)                                                               \
  asm(".pushsection .rodata\n.balign 8\n" #name "_start: .incbin \"" FTNAT_BPF_DIRECTORY "/" #name \
      ".bpf.o\"\n" #name "_end:\n.popsection");                                                    \
  extern "C" const std::uint8_t name##_start[], name##_end[]

struct bpf_object;
struct bpf_program;

namespace ftnat::port {

class BpfProgram {
 public:
  // Loads the program of the object `file` into the kernel with `constants` as the contents of its read-only
  // data. load_flags are those of BPF_PROG_LOAD.
  BpfProgram(Bytes file, Bytes constants, std::uint32_t load_flags = 0);

  [[nodiscard]] bpf_program* get() const;
  // For an object with several programs.
  [[nodiscard]] int get_program_descriptor(const char* name) const;
  [[nodiscard]] int get_map_descriptor(const char* name) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace ftnat::port
