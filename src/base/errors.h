// Operating errors are exceptions. Bugs abort through FTNAT_ASSERT.
#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

namespace ftnat {

// A file or an argument that the user must correct. The program prints the message and exits with 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A request failed because its node is not, or is no longer, the primary. Repeating it there is safe.
class NotPrimaryError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns `result`, or throws std::system_error with errno and `operation` if it is negative.
template <class Result>
Result check_system_call(Result result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

// Call it before a last message is printed. Writes the queued log messages, and aborts the process after
// 200 ms even if standard error is blocked: until then the other threads may renew a lease.
void prepare_abort();

[[noreturn]] void report_failed_assertion(const char* condition, const char* file, int line);

}  // namespace ftnat

#define FTNAT_ASSERT(condition)                                                                         \
  (__builtin_expect(!(condition), 0) ? ::ftnat::report_failed_assertion(#condition, __FILE__, __LINE__) \
                                     : void())
