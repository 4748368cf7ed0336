// Switches of the design experiments, from the environment.
#pragma once

#include <cstdlib>
#include <string>

namespace ftnat {

inline long get_experiment_value(const char* name, long default_value = 0) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stol(text) : default_value;
}

}  // namespace ftnat
