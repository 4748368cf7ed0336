#include "fleet/pending_withdrawals.h"

#include <nlohmann/json.hpp>

#include "base/files.h"

namespace ftnat::fleet {

void PendingWithdrawals::add_withdrawal(const std::string& shard, const std::vector<std::string>& arguments) {
  ++version_;
  withdrawals_.erase(shard);
  Withdrawal& withdrawal = withdrawals_[shard];
  withdrawal.arguments = arguments;
  withdrawal.loop = environment_.start_loop(
      [this, &withdrawal, hook = RouteHook(environment_, local_.route_hook, shard)]() mutable {
        hook.run_with_arguments(withdrawal.arguments);
        withdrawal.has_succeeded = hook.get_error().empty();
        return local_.poll_interval_ms;
      });
}

void PendingWithdrawals::load_withdrawals() {
  constexpr std::size_t kMaxWithdrawalFileBytes = std::size_t{1} << 30;
  if (!std::filesystem::exists(path_)) return;
  const nlohmann::json stored = nlohmann::json::parse(read_input_file(path_, kMaxWithdrawalFileBytes));
  for (const auto& [shard, arguments] : stored.items()) add_withdrawal(shard, arguments);
}

void PendingWithdrawals::remove_obsolete_withdrawals(const std::map<std::string, NodeIndex>& members) {
  if (!std::exchange(is_loaded_, true)) step_.run([&] { load_withdrawals(); });
  version_ += std::erase_if(withdrawals_, [&](const auto& entry) {
    return members.contains(entry.first) || entry.second.has_succeeded;
  });
  if (version_ == saved_version_) return;
  nlohmann::json stored = nlohmann::json::object();
  for (const auto& [shard, withdrawal] : withdrawals_) stored[shard] = withdrawal.arguments;
  step_.run([&] {
    save_task_.run_operation(version_, [path = path_, text = stored.dump()] { replace_file(path, text); });
    saved_version_ = version_;
  });
}

}  // namespace ftnat::fleet
