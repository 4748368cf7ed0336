// Runs a fuzz target on seeded random inputs, in builds without libFuzzer.
#include <cstdint>
#include <random>
#include <vector>

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

int main() {
  constexpr int kInputCount = 2000;
  constexpr int kMaxSizeBits = 12;
  std::mt19937_64 random(1);
  for (int index = 0; index < kInputCount; ++index) {
    const int size_bits = index % kMaxSizeBits + 1;
    std::vector<std::uint8_t> input(random() % (1U << size_bits));
    // Small values pass more length and type checks than uniform bytes do.
    const std::uint8_t mask = 0xFF >> random() % 8;
    for (std::uint8_t& byte : input) byte = random() & mask;
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
