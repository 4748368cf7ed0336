// Agents whose local files are outdated start while etcd is empty.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "fleet/fleet_file.h"
#include "tests/fleet/simulated_fleet.h"

namespace ftnat::fleet {
namespace {

class OutdatedFileTest : public testing::Test {
 protected:
  OutdatedFileTest() {
    fleet_.run_until_protected();
    group_id_ = read_desired_state().placement.shards.at("s0").group_id;
    for (const auto& [machine, description] : fleet_.get_local_fleet().machines)
      (find_local_members(read_desired_state(), machine).empty() ? spares_ : members_).push_back(machine);
  }

  const DesiredState& read_desired_state() {
    fleet_.get_store().refresh();
    return fleet_.get_store().get_desired_state();
  }

  std::string remove_machines(const std::vector<std::string>& machines) const {
    std::string text = first_text_;
    for (const std::string& machine : machines) {
      const std::string table = fmt::format("[[machine]]\nname = '{0}'\nhost = '{0}'\n", machine);
      text.erase(text.find(table), table.size());
    }
    return text;
  }

  std::string replace_external_address() const {
    constexpr std::string_view kAddress = "198.18.0.1";
    return std::string(first_text_).replace(first_text_.find(kAddress), kAddress.size(), "198.18.0.9");
  }

  void store_file_and_lose_power(const std::string& text) {
    fleet_.store_file(text);
    fleet_.run_for(5 * kSecondNs);
    for (const auto& [machine, description] : fleet_.get_local_fleet().machines)
      fleet_.crash_machine(machine);
    fleet_.get_etcd().erase_data();
  }

  void start_agents(const std::vector<std::string>& machines, const std::string& local_text) {
    for (const std::string& machine : machines) fleet_.start_agent(machine, local_text);
    fleet_.run_for(15 * kSecondNs);
  }

  void expect_restored_fleet(const std::string& text) {
    ASSERT_TRUE(read_desired_state().is_placed("s0"));
    EXPECT_EQ(read_desired_state().fleet->text, text);
    EXPECT_EQ(read_desired_state().placement.shards.at("s0").group_id, group_id_);
    EXPECT_EQ(fleet_.get_group().get_running_nodes().size(), kGroupSize);
  }

  SimulatedFleet fleet_{6};
  const std::string first_text_ = fleet_.get_local_fleet().text;
  GroupId group_id_ = 0;
  std::vector<std::string> members_;
  std::vector<std::string> spares_;
};

TEST_F(OutdatedFileTest, RemovedMachinesDoNotStartTheShardAgain) {
  const std::string text = remove_machines(spares_);
  store_file_and_lose_power(text);
  start_agents(spares_, remove_machines(members_));
  EXPECT_EQ(read_desired_state().fleet, nullptr);
  start_agents(members_, text);
  expect_restored_fleet(text);
}

// A limit: their disks, their files and etcd are as at the first start of a fleet, which needs no `apply`.
TEST_F(OutdatedFileTest, RemovedMachinesWithErasedDisksBeginANewFleetOnlyIfNoCopyArrivesFirst) {
  const std::string text = remove_machines(spares_);
  const auto erase_spares = [&] {
    for (const std::string& machine : spares_)
      std::filesystem::remove_all(fleet_.get_local_fleet().local.data_directory / machine);
  };
  store_file_and_lose_power(text);
  erase_spares();
  start_agents({members_[0]}, text);
  start_agents(spares_, remove_machines(members_));
  start_agents({members_[1], members_[2]}, text);
  expect_restored_fleet(text);

  store_file_and_lose_power(text);
  erase_spares();
  start_agents(spares_, remove_machines(members_));
  ASSERT_TRUE(read_desired_state().is_placed("s0"));
  EXPECT_NE(read_desired_state().placement.shards.at("s0").group_id, group_id_);
}

TEST_F(OutdatedFileTest, TheFileOfASpareWithoutACopyStopsNoAgent) {
  const std::string text = replace_external_address();
  store_file_and_lose_power(text);
  std::filesystem::remove_all(fleet_.get_local_fleet().local.data_directory / spares_[0]);
  start_agents({spares_[0]}, first_text_);
  ASSERT_EQ(read_desired_state().fleet->text, first_text_);
  start_agents(members_, text);
  expect_restored_fleet(text);
}

TEST_F(OutdatedFileTest, MembersRunFromTheirCopiesUntilTheCurrentFileIsApplied) {
  const std::string text = replace_external_address();
  store_file_and_lose_power(text);
  start_agents(spares_, first_text_);
  start_agents(members_, first_text_);
  EXPECT_EQ(read_desired_state().fleet, nullptr);
  EXPECT_EQ(fleet_.get_group().get_running_nodes().size(), kGroupSize);
  fleet_.store_file(text);
  fleet_.run_for(5 * kSecondNs);
  expect_restored_fleet(text);
}

TEST_F(OutdatedFileTest, RemovedMachinesBeginANewFleetWithAnApply) {
  store_file_and_lose_power(remove_machines(spares_));
  start_agents(spares_, remove_machines(members_));
  fleet_.store_file(remove_machines(members_));
  fleet_.run_until([&] { return read_desired_state().is_placed("s0"); });
  EXPECT_NE(read_desired_state().placement.shards.at("s0").group_id, group_id_);
}

}  // namespace
}  // namespace ftnat::fleet
