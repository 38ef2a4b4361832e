# Search missed phone numbers with points or strokes

**Found by** a model tester of the desk's fixes.

**How it showed.** 2025550123 didn't find 202.555.0123, nor 100000 find 1,00,000.

**Cause.** A point was overlooked only at the thousands, so that 50000 wouldn't find 500.00.

**Fix.** In a search for six or more bare digits, any one sign may stand between them.

**Cost.** 100000 then found 1000.00 too, which is [mended since](search-took-one-amount-for-another.md).

**Test.** `search_overlooks_the_signs_inside_a_word_or_a_number_on_either_side`.

**A model tester of the clients** then showed that +12125550187 missed "+1 (212) 555-0187". Any run of spaces, hyphens, strokes and brackets may now
part a long number. `search_does_not_take_one_amount_for_another` has those cases.
