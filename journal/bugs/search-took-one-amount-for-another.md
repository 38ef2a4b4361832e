# Search took one amount for another

**Found by** a model tester of the desk's fixes. "1.5 million" found "15 million", 100000 found 1000.00, and 34 found "3-4".

**Cause.** Any sign between digits could be left out, on either side.

**Fix.** A point or comma with one or two digits after it is a decimal sign, unless the same number has another like it, as dates and phone numbers do.
A search that has one needs a sign there, and a whole number isn't found across one. Under four digits, no sign or space is overlooked.

**Test.** `search_does_not_take_one_amount_for_another`.

**A model reader of that fix** suspected three more, and all were real. 202403 missed "2024.03", 1430 and 930 missed "14:30" and "9:30", and 100200 found "100 - 200".
A year and a month now have no decimal sign, a colon may stand before two digits, and spaced signs part only numbers of seven digits or more. The test is `search_finds_a_month_or_a_time_…`.

**Cost.** 1430 doesn't find "14.30", which is written just as a price is. `14:30` does. `1.500` still finds 1500, since many write it so. A number is still found inside a longer one, as a word is.
