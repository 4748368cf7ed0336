#include "peer/shared_key.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>

#include "base/errors.h"

namespace ftnat::peer {
namespace {

class SharedKeyTest : public testing::Test {
 protected:
  SharedKeyTest() { create_shared_key_file(path_); }
  ~SharedKeyTest() override { std::filesystem::remove(path_); }

  const std::filesystem::path path_ = testing::TempDir() + "ftnat-key-" + std::to_string(getpid());
};

TEST_F(SharedKeyTest, ReadsWhatItWroteAndWhatAnEditorSaved) {
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms(0600));
  EXPECT_THROW(create_shared_key_file(path_), InputError);
  const SharedKey key = load_shared_key(path_);
  std::string digits;
  std::ifstream(path_) >> digits;
  std::ranges::transform(digits, digits.begin(), toupper);
  std::ofstream(path_) << "\xEF\xBB\xBF" << digits << "\r\n\r\n";
  EXPECT_EQ(load_shared_key(path_), key);
  std::ofstream(path_) << digits.substr(1) << 'g';
  EXPECT_THROW(load_shared_key(path_), InputError);
  std::filesystem::remove(path_);
  EXPECT_THROW(load_shared_key(path_), InputError);
  EXPECT_NO_THROW(check_key_file_mode(path_));
}

TEST_F(SharedKeyTest, RefusesAFileThatOtherUsersCanReadOrWrite) {
  for (const int mode : {0400, 0440, 0600, 0640}) {
    permissions(path_, std::filesystem::perms(mode));
    EXPECT_NO_THROW(load_shared_key(path_));
  }
  for (const int mode : {0444, 0602, 0604, 0644}) {
    permissions(path_, std::filesystem::perms(mode));
    EXPECT_THAT([&] { load_shared_key(path_); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("`chmod o= " + path_.string() + "`")));
  }
}

}  // namespace
}  // namespace ftnat::peer
