#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace ftnat::test {

// For the range of a property's seeds.
inline std::uint32_t read_environment_number(const char* name, std::uint32_t default_value) {
  const char* text = secure_getenv(name);
  return text == nullptr ? default_value : std::stoul(text);
}

}  // namespace ftnat::test
