#include "attach/segment/switch_filter.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>

#include "base/errors.h"
#include "port/xdp/bpf_program.h"
#include "port/xdp/interface.h"

FTNAT_EMBED_BPF_OBJECT(switch_filter);

namespace ftnat::attach {
namespace {

// These exclude the trailing padding, which libbpf requires to be zero and an initializer leaves undefined.
constexpr std::size_t kHookBytes = offsetof(bpf_tc_hook, parent) + sizeof bpf_tc_hook::parent;
constexpr std::size_t kFilterBytes = offsetof(bpf_tc_opts, priority) + sizeof bpf_tc_opts::priority;

// Looks every interface up before the caller changes any.
std::vector<bpf_tc_hook> find_hooks(const std::vector<std::string>& interfaces) {
  std::vector<bpf_tc_hook> hooks;
  hooks.reserve(interfaces.size());
  for (const std::string& name : interfaces) {
    hooks.push_back(
        {.sz = kHookBytes, .ifindex = port::find_interface_index(name), .attach_point = BPF_TC_INGRESS});
  }
  return hooks;
}

bpf_tc_opts identify_filter(std::uint8_t group_id) {
  return {.sz = kFilterBytes, .handle = group_id, .priority = 1};
}

}  // namespace

void attach_switch_filter(std::uint8_t group_id, const std::vector<std::string>& interfaces) {
  std::vector<bpf_tc_hook> hooks = find_hooks(interfaces);
  const port::BpfProgram program(Bytes(switch_filter_start, switch_filter_end), get_object_bytes(group_id));
  for (std::size_t index = 0; index < hooks.size(); ++index) {
    // libbpf prints the kernel's message even when the hook merely exists already.
    const libbpf_print_fn_t print_function = libbpf_set_print(nullptr);
    const int result = bpf_tc_hook_create(&hooks[index]);
    libbpf_set_print(print_function);
    if (result != -EEXIST) check_system_call(result, "adding a clsact qdisc to " + interfaces[index]);
    for (const auto& [point, name] :
         {std::pair(BPF_TC_EGRESS, "learn_owner"), {BPF_TC_INGRESS, "filter_frame"}}) {
      hooks[index].attach_point = point;
      bpf_tc_opts filter = identify_filter(group_id);
      filter.prog_fd = program.get_program_descriptor(name);
      filter.flags = BPF_TC_F_REPLACE;
      check_system_call(bpf_tc_attach(&hooks[index], &filter),
                        "attaching the filter to " + interfaces[index]);
    }
  }
}

void detach_switch_filter(std::uint8_t group_id, const std::vector<std::string>& interfaces) {
  std::vector<bpf_tc_hook> hooks = find_hooks(interfaces);
  const bpf_tc_opts filter = identify_filter(group_id);
  for (std::size_t index = 0; index < hooks.size(); ++index) {
    check_system_call(bpf_tc_detach(&hooks[index], &filter),
                      fmt::format("detaching the filter of group {} from {}", group_id, interfaces[index]));
    // The filter of release 0.5.0 has no such part, and alone it changes no frame.
    hooks[index].attach_point = BPF_TC_EGRESS;
    const libbpf_print_fn_t print_function = libbpf_set_print(nullptr);
    bpf_tc_detach(&hooks[index], &filter);
    libbpf_set_print(print_function);
  }
}

}  // namespace ftnat::attach
