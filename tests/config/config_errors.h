#pragma once

#include "base/errors.h"
#include "config/config.h"

namespace ftnat {

inline const std::string kMinimalText = R"([nat]
inside_prefixes = ["100.64.0.0/10"]
external_prefixes = ["203.0.113.0/24"]
)";

// The message with which `text` is refused as the file /f.toml.
inline std::string get_error(const std::string& text, const std::vector<std::string>& overrides = {}) {
  try {
    config::parse_config(text, "/f.toml", overrides);
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

}  // namespace ftnat
