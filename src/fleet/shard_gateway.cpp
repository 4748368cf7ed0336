#include "fleet/shard_gateway.h"

#include "base/service_manager.h"
#include "base/stop_signal.h"
#include "fleet/fleet_file.h"
#include "fleet/member_config.h"
#include "gateway/gateway_options.h"

namespace ftnat::fleet {
namespace {

// The shard may have refused the file, so its MTUs are no condition for the start. port::Gateway checks those
// that the nodes report.
port::TrafficPort create_port_with_any_mtu(const ShardGateway::CreatePort& create_port, config::Config config,
                                           const port::GatewayOptions& options) {
  constexpr std::uint16_t kMinIpv4Mtu = 576;
  const port::SideMtus file_mtus{std::exchange(config.nat.inside_mtu, kMinIpv4Mtu),
                                 std::exchange(config.nat.outside_mtu, kMinIpv4Mtu)};
  port::TrafficPort network = create_port(config, options);
  network.set_mtus(port::get_min_mtus(file_mtus, network.get_max_mtus()));
  return network;
}

}  // namespace

ShardGateway::ShardGateway(const Fleet& local_fleet, const std::string& shard, const CreatePort& create_port,
                           const std::string& address)
    : local_(local_fleet.local),
      shard_(shard),
      copy_path_(local_.data_directory / get_gateway_copy_name(shard)),
      store_(local_fleet),
      step_("placement of shard " + shard) {
  get_shard(local_fleet, shard);
  const peer::KeyRing key = derive_shard_keys(load_fleet_keys(local_), shard);
  desired_ = load_desired_state(copy_path_, local_fleet.path);
  // The first attempt has short timeouts, so that an unreachable etcd barely delays a start from the copy.
  Fleet first_settings{.path = local_fleet.path, .local = local_};
  first_settings.local.machine_timeout_s = 1;
  FleetStore first_store(first_settings);
  for (follow_placement(first_store); !desired_.is_placed(shard); follow_placement(store_)) {
    report_service_started();  // The shard may be placed much later.
    if (wait_for_stop_signal(local_.poll_interval_ms)) throw std::runtime_error("stopped by a signal");
  }
  const config::Config config = make_config();
  encrypt_frames_ = config.tunnel.encrypt_frames;
  group_id_ = desired_.placement.shards.at(shard).group_id;
  gateway_index_ = gateway::find_gateway_index(config, address);
  const port::GatewayOptions options = gateway::make_gateway_options(config, key, gateway_index_);
  const port::TrafficPort network = create_port_with_any_mtu(create_port, config, options);
  threads_ = gateway_.emplace(options, network).start_threads(config.gateway.cpus);
  threads_.push_back(start_background_loop(local_.poll_interval_ms, [this] {
    follow_placement(store_);
    poll_step_.run([this] { answer_poll(); });
  }));
}

// The gateway forwards while a request to etcd ends.
ShardGateway::~ShardGateway() { threads_.pop_back(); }

config::Config ShardGateway::make_config() const {
  ShardPlacement placement = desired_.placement.shards.at(shard_);
  // The old member of a move may still have frames. Once it has withdrawn, the gateway learns the new one's
  // address from the group.
  if (placement.move.has_started()) placement.members[placement.move.index] = placement.move.old_member;
  return make_group_config(local_, *desired_.fleet, shard_, placement);
}

void ShardGateway::answer_poll() {
  const DesiredState& stored = store_.get_desired_state();
  if (!stored.is_placed(shard_) || stored.placement.shards.at(shard_).poll_id == answered_poll_id_) return;
  store_.answer_gateway_poll(shard_, gateway_index_);
  answered_poll_id_ = stored.placement.shards.at(shard_).poll_id;
}

// While a member still forwards, its agent may yet discard that file.
bool ShardGateway::is_shard_removed(const DesiredState& stored) const {
  return gateway_ && stored.fleet && stored.file_version > desired_.file_version &&
         !stored.fleet->shards.contains(shard_) && !gateway_->collect_on_link_pool();
}

void ShardGateway::follow_placement(FleetStore& store) {
  step_.run([&] {
    store.refresh();
    const DesiredState& stored = store.get_desired_state();
    // The next instance opens no port until the shard is placed, so another one can have its segment
    // addresses.
    if (is_shard_removed(stored)) {
      std::filesystem::remove(copy_path_);
      needs_restart_ = true;
    }
    if (!stored.is_placed(shard_)) throw std::runtime_error("etcd has none");
    // Without a ledger, only the files tell two fleets apart, and an `apply` may change all of one.
    const bool is_other_fleet = (!std::exchange(has_joined_, true) || !desired_.ledger.claims.empty()) &&
                                is_from_other_fleet(desired_, stored, *stored.fleet);
    if (is_other_fleet) desired_ = {};
    const MemberId known_generation =
        desired_.is_placed(shard_) ? desired_.placement.shards.at(shard_).get_generation() : 0;
    // A lower generation or file version means that etcd has lost data, which an agent is about to restore.
    const MemberId generation = stored.placement.shards.at(shard_).get_generation();
    if (generation < known_generation || stored.file_version < desired_.file_version ||
        (generation == known_generation && stored.fleet == desired_.fleet))
      return;
    desired_ = stored;
    const config::Config config = make_config();
    for (NodeIndex index = 0; gateway_ && index < kGroupSize; ++index) {
      gateway_->set_node_address(index, {config.nodes[index].host, config.nodes[index].port});
    }
    // A shard that was removed and added again may differ in every setting.
    const bool is_other_group = desired_.placement.shards.at(shard_).group_id != group_id_;
    if (gateway_ && (is_other_fleet || is_other_group || config.tunnel.encrypt_frames != encrypt_frames_))
      needs_restart_ = true;
    save_desired_state(copy_path_, desired_);
  });
}

}  // namespace ftnat::fleet
