#pragma once

namespace ftnat {

// Locks the code and constants of the program and its libraries in memory, so that no thread waits for a disk
// in a page fault. A failure is only logged.
void lock_program_pages();

}  // namespace ftnat
