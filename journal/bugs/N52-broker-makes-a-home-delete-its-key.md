# N52: a broker could have a home enrolled, and also get a final refusal to show it

Status: fixed

**How it showed.** One genuine request was passed to the enrolment service under its own name and under another. The first enrolled the home. The second got a signed, final refusal for that very request.
On such a refusal `join` deletes the key that it has just made. The invitation is then spent, and a home that can never take part counts towards `min_share`.

**Cause.** A refusal is bound to the request, but this one depended on the sender's name, which the broker chooses.

**Fix.** A request under another name gets no answer.

**Test.** `tests/findings/test_n52_n53_the_boards_answers_stand.py`: `repeats_a_request_in_another_name`.

**Cost.** None.

An independent review read every other final refusal, and found none that a broker can get for a request that also enrols.
