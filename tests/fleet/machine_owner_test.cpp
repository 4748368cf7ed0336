// A lost machine that returns after the fleet's file has given its name another host.
#include <gmock/gmock.h>

#include "base/errors.h"
#include "base/socket.h"
#include "fleet/fleet_file.h"
#include "tests/fleet/simulated_fleet.h"

namespace ftnat::fleet {
namespace {

class MachineOwnerTest : public testing::Test {
 protected:
  MachineOwnerTest() {
    fleet_.run_until_protected();
    machine_ = fleet_.get_primary_machine();
    fleet_.crash_machine(machine_);
    fleet_.run_for(20 * kSecondNs);
    fleet_.run_until_protected();
    std::string text = fleet_.get_local_fleet().text;
    const std::string host_line = "host = '" + machine_ + "'";
    text.replace(text.find(host_line), host_line.size(), "host = 'new'");
    EXPECT_TRUE(fleet_.get_store().write_file(parse_fleet(text, fleet_.get_local_fleet().path), 1));
    fleet_.run_for(3 * kSecondNs);
  }

  void expect_refusal() {
    const EtcdRevision revision = fleet_.get_etcd().get_revision();
    fleet_.start_agent(machine_);
    EXPECT_THAT([&] { fleet_.run_for(3 * kSecondNs); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("another machine has taken its name")));
    EXPECT_EQ(fleet_.get_etcd().get_revision(), revision);
  }

  void expect_report() {
    const EtcdRevision revision = fleet_.get_etcd().get_revision();
    fleet_.start_agent(machine_);
    fleet_.run_for(3 * kSecondNs);
    EXPECT_GT(fleet_.get_etcd().get_revision(), revision);
  }

  void remove_owner_file() {
    ASSERT_TRUE(std::filesystem::remove(fleet_.get_local_fleet().local.data_directory / machine_ /
                                        kMachineOwnerName));
  }

  SimulatedFleet fleet_{4};
  std::string machine_;
};

TEST_F(MachineOwnerTest, ItExitsWithoutWritingToEtcd) { expect_refusal(); }

TEST_F(MachineOwnerTest, ItExitsAlthoughItHasTheNewFile) {
  fleet_.get_local_fleet().machines.at(machine_).host = "new";
  expect_refusal();
}

TEST_F(MachineOwnerTest, WithoutAnOwnerFileItsOwnFileDecides) {
  remove_owner_file();
  expect_refusal();
  fleet_.crash_machine(machine_);
  fleet_.get_local_fleet().machines.at(machine_).host = "new";
  expect_report();
}

TEST_F(MachineOwnerTest, ItAdoptsANewAddressOfItsOwn) {
  fleet_.added_host = "new";
  expect_report();
  fleet_.stop_agent(machine_);
  fleet_.added_host.clear();  // The owner file has it now.
  expect_report();
}

TEST(OwnAddress, IsOneOfThisHost) {
  EXPECT_TRUE(is_own_address({0x7F000002}));
  EXPECT_FALSE(is_own_address({0}));
}

}  // namespace
}  // namespace ftnat::fleet
