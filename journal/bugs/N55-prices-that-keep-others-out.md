# N55: prices that were replaced, or were ages ahead, kept new ones out

Status: fixed

**How it showed.** A feed that posted the coming week's hourly prices at each gate got 429 on its twelfth post. Prices for interval 1,000,000,000 were accepted; 2,000 of those would refuse every later post for good, and leave the config's price in use.

**Cause.** A waiting price was forgotten only once its time had passed, or by a post with exactly the same edges.

**Fix.** A post replaces whatever it covers. Prices over 1,000 days ahead are refused, so that one post can replace all that wait.

**Test.** `tests/console/test_controls.py`: `later_ones_cover`, `a_distant_time`.

**Cost.** That limit.

An independent review, by reading, tried posts inside and across others, and found nothing.
