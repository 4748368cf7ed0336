#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include <fstream>
#include <iostream>

#include "admin/capture_requests.h"
#include "base/errors.h"
#include "cli/drop_output.h"
#include "cli/operator_options.h"
#include "port/capture/pcapng_writer.h"

namespace ftnat::cli {
namespace {

struct CaptureArguments {
  OperatorOptions common;
  std::string inside;
  std::string external;
  std::string remote;
  packet::Protocol protocol = packet::Protocol::kNone;
  bool has_only_drops = false;
  std::uint64_t seconds = 10;
  std::uint64_t packet_count = admin::kDefaultCapturePacketCount;
  std::uint64_t snap_length = UINT16_MAX;
  std::string path;
};

port::AnnotatedFrame parse_captured_frame(std::string_view text) {
  const nlohmann::json line = admin::parse_admin_line(text);
  const auto& data = line.at("data").get_ref<const std::string&>();
  port::AnnotatedFrame frame{
      line.at("time_us"), fmt::format("{}/{}", format_cell(line.at("node")), format_cell(line.at("side"))),
      line.at("is_translated"), std::vector<std::uint8_t>(data.size()), line.at("length")};
  std::size_t size_bytes = 0;
  if (sodium_base642bin(frame.bytes.data(), frame.bytes.size(), data.data(), data.size(), nullptr,
                        &size_bytes, nullptr, sodium_base64_VARIANT_ORIGINAL) != 0)
    throw std::runtime_error("the node sent a frame that is not base64");
  frame.bytes.resize(size_bytes);
  if (line.contains("reason")) frame.comment = "dropped: " + format_cell(line["reason"]);
  if (line.contains("rule")) frame.comment += ", rule " + format_cell(line["rule"]);
  return frame;
}

// The frames of different workers and nodes arrive in any order. It sorts those that fit its memory.
class SortingWriter {
 public:
  explicit SortingWriter(std::ostream& output) : writer_(output) {}

  void add_frame(port::AnnotatedFrame frame) {
    constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20;
    held_bytes_ += get_size_bytes(frame);
    frames_.emplace(frame.time_us, std::move(frame));
    write_frames(kMaxHeldBytes);
  }
  // Leaves up to max_held_bytes of the newest.
  void write_frames(std::size_t max_held_bytes = 0) {
    for (; held_bytes_ > max_held_bytes; frames_.erase(frames_.begin())) {
      writer_.write_frame(frames_.begin()->second);
      held_bytes_ -= get_size_bytes(frames_.begin()->second);
    }
  }

 private:
  static std::size_t get_size_bytes(const port::AnnotatedFrame& frame) {
    return sizeof frame + frame.bytes.size();
  }

  port::PcapngWriter writer_;
  std::multimap<std::int64_t, port::AnnotatedFrame> frames_;
  std::size_t held_bytes_ = 0;
};

void print_capture_summary(const CaptureArguments& options, const nlohmann::json& reply) {
  std::FILE* const stream = options.path == "-" ? stderr : stdout;
  if (options.common.is_json) return fmt::print(stream, "{}\n", reply.dump(2));
  fmt::print(stream, "Captured {} packets{}\n", format_cell(reply.at("count")),
             reply.at("count") == options.packet_count ? ", which is the limit of --count" : "");
  for (const nlohmann::json& node : reply.at("nodes")) {
    if (node.value("missed_packets", std::uint64_t{0}) == 0) continue;
    fmt::print(stderr,
               "warning: node {} forwarded {} more packets than it could capture; narrow the filter\n",
               format_cell(node.at("node")), format_cell(node.at("missed_packets")));
  }
  warn_of_absent_nodes(reply, "packets");
}

void capture_packets(const CaptureArguments& options) {
  const nlohmann::json request = {
      {"command", "capture"},
      {"inside", options.inside},
      {"external", options.external},
      {"remote", options.remote},
      {"protocol", options.protocol == packet::Protocol::kNone ? "" : packet::get_name(options.protocol)},
      {"only_drops", options.has_only_drops},
      {"seconds", options.seconds},
      {"count", options.packet_count},
      {"snap_length", options.snap_length}};
  const std::vector<NodeReply> nodes = query_nodes(options.common);
  std::ofstream file;
  if (options.path != "-") {
    umask(S_IRWXG | S_IRWXO);  // It has the subscribers' payloads.
    file.open(options.path, std::ios::binary);
    if (!file) throw InputError(fmt::format("cannot create {}: {}", options.path, std::strerror(errno)));
  }
  std::ostream& output = options.path == "-" ? std::cout : file;
  SortingWriter writer(output);
  nlohmann::json reply;
  try {
    reply = send_group_request(nodes, request,
                               [&](std::string_view line) { writer.add_frame(parse_captured_frame(line)); });
  } catch (const std::runtime_error&) {
    writer.write_frames();  // Those before a node's crash may be the ones of interest.
    throw;
  }
  writer.write_frames();
  if (!output.flush())
    throw std::system_error(errno, std::generic_category(), "cannot write " + options.path);
  print_capture_summary(options, reply);
}

const CommandRegistration kCaptureCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("capture", "Write all nodes' packets to pcapng, before and after translation");
  const auto options = std::make_shared<CaptureArguments>();
  command->add_option("--inside", options->inside,
                      "A subscriber's address, or a prefix. Matches on both sides");
  command->add_option("--external", options->external, "The translated end. Matches on the outside only")
      ->type_name("FILTER");
  command->add_option("--remote", options->remote, "The server's end")->type_name("FILTER");
  add_protocol_option(*command, options->protocol);
  command->add_flag("--drops", options->has_only_drops, "Only the packets that are dropped");
  command->add_option("--seconds", options->seconds, "Stop after this long")
      ->capture_default_str()
      ->check(CLI::Range(std::uint64_t{1}, admin::kMaxCaptureSeconds));
  command->add_option("--count", options->packet_count, "Stop after this many packets")
      ->capture_default_str()
      ->check(CLI::Range(std::uint64_t{1}, admin::kMaxCapturePacketCount));
  command->add_option("--snap-length", options->snap_length, "Keep this many bytes of each frame");
  command->add_option("-w,--write", options->path, "The file, or - for standard output")->required();
  add_admin_options(*command, options->common);
  command->footer("A FILTER is ADDRESS, PREFIX/LENGTH, either with :PORT, or :PORT.");
  command->callback([options] { capture_packets(*options); });
});

}  // namespace
}  // namespace ftnat::cli
