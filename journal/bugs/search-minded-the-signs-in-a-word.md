# Search minded the signs inside a word

**Found by** a model reviewer, and a model tester of the clients. `USA` and `50000` didn't find "U.S.A." and "50,000", a
telephone number or a date was found only as it was written, and `U.S.A.` found everything.

**Cause.** A word had to stand in the text letter for letter, and full stops cut an abbreviation into single letters.

**Fix.** A word's pattern allows a sign between any two letters, and a space between digits. A single letter after a
full stop stays with its word. A word that is typed with signs matches other spellings only where those stand alone, or
`R&D` would find "third". Stripping the signs from the texts would have lost those edges, as in "12.03.2024 14:00".

**Test.** `search_overlooks_the_signs_inside_a_word_or_a_number_on_either_side`.

**A wrong first try** allowed any sign between any digits, and a model tester showed that `50,000` found "500.00". A point,
comma or stroke that wasn't typed may now stand only where thousands part.

**Cost.** `1.5` also finds "15" where that stands alone. One scan of 42 MB for a plain word, on a busy machine, was no slower.
