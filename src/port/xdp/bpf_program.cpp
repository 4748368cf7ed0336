#include "port/xdp/bpf_program.h"

#include <bpf/libbpf.h>

#include "base/errors.h"

namespace ftnat::port {
namespace {

bpf_object* open_object(Bytes file) {
  bpf_object* object = bpf_object__open_mem(file.data(), file.size(), nullptr);
  check_system_call(object != nullptr ? 0 : -1, "opening a BPF object");
  return object;
}

}  // namespace

BpfProgram::BpfProgram(Bytes file, Bytes constants, std::uint32_t load_flags)
    : object_(open_object(file), bpf_object__close) {
  bpf_map* read_only_data = bpf_object__find_map_by_name(object_.get(), ".rodata");
  check_system_call(bpf_map__set_initial_value(read_only_data, constants.data(), constants.size()),
                    "setting the constants of a BPF program");
  bpf_program__set_flags(get(), load_flags);
  check_system_call(bpf_object__load(object_.get()),
                    "loading a BPF program, which needs CAP_BPF and CAP_NET_ADMIN");
}

bpf_program* BpfProgram::get() const { return bpf_object__next_program(object_.get(), nullptr); }

int BpfProgram::get_program_descriptor(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

int BpfProgram::get_map_descriptor(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

}  // namespace ftnat::port
