// A function with a stack of its own, which runs only between resume() and its next suspend().
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <exception>
#include <functional>
#include <memory>

namespace ftnat::simulation {

class Fiber {
 public:
  // `body` must have returned before the fiber is destroyed.
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Rethrows an exception that ends the body.
  void resume();
  // Only the body calls it.
  void suspend();
  [[nodiscard]] bool has_finished() const { return has_finished_; }

 private:
  // The Itanium C++ ABI's __cxa_eh_globals. It is thread-local, and a fiber may suspend inside a handler.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned uncaught_count = 0;
  };
  // What the sanitizers need to follow a switch to a stack.
  struct StackInfo {
    const void* bottom = nullptr;
    std::size_t size_bytes = 0;
    void* tsan_fiber = nullptr;
  };

  // Continues the other side: the body or the caller of resume().
  void switch_stack(StackInfo& target);

  std::function<void()> body_;
  std::unique_ptr<char[]> stack_;
  boost::context::detail::fcontext_t other_context_;
  StackInfo own_stack_;
  StackInfo caller_stack_;
  ExceptionState exception_state_;
  std::exception_ptr exception_;
  bool has_finished_ = false;
};

}  // namespace ftnat::simulation
