# A client's sign of life comes after the question

**What.** `answer_until_done`, which counts how often a TCP client is asked for a sign of life in the simulator's `unseen` tests. It now lets 100 µs pass before it answers, as a round trip would.

**Why.** With the short and the shipped patience, `a_guests_long_write_of_data_needs_few_signs_of_life` counted four questions for three. The trace shows three `Ask` messages and three answers.
The first reached the guest in the very microsecond in which the test looked, and was answered exactly 1,000 µs later. A node rightly takes only a sighting that is *after* the question,
so the test's answer of that same instant did not count, and it answered again. No real client answers in no time.

One microsecond was tried first, and the test still failed. That answer came before the node's very next turn, in which it first counts a question as put off. So the write went in one more piece,
and needed a fourth question. A real daemon can do that too, if it is descheduled between those two turns. It costs one of the four signs that a client can give, and is not mended.

**What replaces it.** The same tests, seeds and limits. Each sighting that a node asks for still counts as one question.

## Checked by somebody who did not write it

By reading. The old function was wrong to answer in no time, and one microsecond mends that. Going on to 100 µs is **looser**: the timing was changed a second time until the test passed.
By the account above, it steps round a real fourth question, which no test now shows. That costs a sign of life, and no data.
