# A picture in 60 KiB

## The problem

A message holds 64 KiB, and a photographed page is 4 MB with its place and camera inside.

## Spending the bytes

The pages are synthetic photographs (`tests/photos.py`): A4, askew, shaded and noisy, at 12 million pixels. No phone's own file was tried. The figures are the words that Tesseract
reads right from 50 lines of 11-point type, at the best quality that fits, from one page each.

| Longer side | `image`'s JPEG encoder | Trellis and progressive, usual tables | The same, flat tables |
| --- | --- | --- | --- |
| 887 | | | 95% |
| 1,000 | 54% | 88% | 92% |
| 1,200 | 26% | 88% | 84% |
| 1,400 | 1% | 83% | 82% |
| 1,700 | doesn't fit | 80% | 74% |

We guessed that print needs pixels more than quality. That was wrong: coarse steps remove thin strokes, and "of" becomes "ol". Flat tables also turned paper pink and green,
so a block's mean now has a finer step. As shipped, that page scores 92%. Serif pages that we had not tuned on score 92% at 11 points, 73% at 9 and 34% at 7, against 99% for their originals.
To a model's eye the first two are legible, and the last barely.

Not built: black and white, which loses stamps and alters evidence; and AVIF, whose decoder would put much more code before strangers' bytes.

The size was first found by shrinking from the largest, by a rule that suited print. Grain loses bytes far faster, so one step took a noisy picture down to 16 KB of its 60. It is now a secant search from
the size that a page usually gets, which also saves the slowest encoding.

Colour profiles were dropped with the other metadata, unapplied. That left Adobe RGB 9.7 levels of 255 out on average and ProPhoto 19.7, where the encoding alone costs about 4. A screenshot's colours also showed its screen's profile. Applied, they are 4.2 and 4.7 out. A CMYK profile still isn't (20.4), since the decoder gives only RGB.
We tried 54 files, most made from real photographs: each format's rotation tag, five samplings, CMYK, 16 bits, animations, and up to 200 million pixels. The only other fault was that an arithmetic JPEG was called damaged.

With the first search, `source picture` took 0.03 s of CPU for a small drawing, 0.8 for a screenshot, 2.2 for 12 million pixels and 3.2 for 50 million. The new one takes 0.6, 1.4 and 2.0 for the last three, in single runs.

## Carrying it

Base64 would cost a third. A new field would change the tip, the vault and the desk's pages. A JPEG after the UTF-8 changes none, so that was chosen.

`Body` derefs to its text, which kept the change small and caused a loss before it landed: the desk checked only the text, and dropped a picture that had none, which the phone called stored.
The browser's test looked only at the source's side. The bindings' test, which reads the desk, caught it.

## The newsroom's words

They could have come in a reply, with no change of format, but a source would then wait days for them. They are on the card, which every phone fetches, so looking shows nothing.
