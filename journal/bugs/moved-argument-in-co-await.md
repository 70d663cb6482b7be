# A moved argument inside a co_await

On a branch that was never merged, `co_await replicate(std::move(needs), ...)` gave the callee a vector of garbage with GCC 12 at `-O3`. Naming the task first ended it.
A model that read the journal found the same form in `replicas.cpp`.

It has not crashed there, in any simulation or campaign, and the cause was not isolated. All five calls of that form now name their task first. No test can show the difference.
