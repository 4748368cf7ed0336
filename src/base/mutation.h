// Mutation testing. A mutation switches off one safety rule, so that a test can show that it detects the
// rule's absence. The product links mutation.cpp, where every mutation is off. A test executable replaces
// that object file by defining is_mutation_enabled itself.
#pragma once

#include <string_view>

namespace ftnat {

bool is_mutation_enabled(std::string_view name);

}  // namespace ftnat
