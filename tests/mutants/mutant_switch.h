// Selects the one mutant that is enabled in an executable that links ftnat_mutants (README.md).
#pragma once

#include <string_view>

namespace ftnat::mutants {

// Initially the environment variable FTNAT_MUTATION. Empty if no mutant is enabled.
extern std::string_view enabled_name;

inline bool is_enabled(std::string_view name) { return name == enabled_name; }

// Enables a mutant for its lifetime. No other thread may run product code while it is created or destroyed.
class ScopedMutant {
 public:
  // "" and "none" enable no mutant. Throws std::invalid_argument if `name` is unknown.
  explicit ScopedMutant(std::string_view name);
  ScopedMutant(const ScopedMutant&) = delete;
  ScopedMutant& operator=(const ScopedMutant&) = delete;
  ~ScopedMutant() { enabled_name = previous_name_; }

 private:
  std::string_view previous_name_;
};

}  // namespace ftnat::mutants
