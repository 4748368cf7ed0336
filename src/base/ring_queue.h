// A FIFO queue with random access, in one array that doubles when it is full. An operation takes a few
// instructions, where std::deque's take tens and allocate as the queue moves.
#pragma once

#include <algorithm>
#include <vector>

namespace ftnat {

template <class Element>
class RingQueue {
 public:
  [[nodiscard]] std::size_t size() const { return end_ - begin_; }
  [[nodiscard]] bool empty() const { return end_ == begin_; }
  Element& operator[](std::size_t index) { return elements_[(begin_ + index) & mask_]; }
  const Element& operator[](std::size_t index) const { return elements_[(begin_ + index) & mask_]; }
  Element& front() { return (*this)[0]; }
  [[nodiscard]] const Element& front() const { return (*this)[0]; }

  void push_back(Element element) {
    if (size() > mask_) [[unlikely]]
      double_capacity();
    elements_[end_++ & mask_] = element;
  }
  // An empty queue starts again at the front of its array, which is more likely to be in the cache.
  void pop_front() {
    if (++begin_ == end_) clear();
  }
  void clear() { begin_ = end_ = 0; }

 private:
  [[gnu::noinline]] void double_capacity() {
    // Each element is then at both of the indexes that the wider mask can give it.
    elements_.resize(2 * (mask_ + 1));
    std::copy_n(elements_.begin(), mask_ + 1, elements_.begin() + static_cast<std::ptrdiff_t>(mask_ + 1));
    mask_ = elements_.size() - 1;
  }

  std::vector<Element> elements_ = std::vector<Element>(16);
  std::size_t mask_ = elements_.size() - 1;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace ftnat
