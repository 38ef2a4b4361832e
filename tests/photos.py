"""Pictures as a phone's camera saves them."""

import io
import random
import textwrap

from PIL import ExifTags, Image, ImageChops, ImageDraw, ImageFilter, ImageFont

CAMERA = "Telltale Cam 9"

WORDS = """the board agreed that harbour contract was signed before tender opened and payment of
reached account in March without any review by auditors who asked for invoices minister denied"""


def memo(lines: int, seed: int = 1) -> list[str]:
    """Words and sums, some 95 characters to the line."""
    draw = random.Random(seed)
    words = [
        draw.choice(WORDS.split()) if draw.random() < 0.9 else str(draw.randrange(10**6))
        for _ in range(20 * lines)
    ]
    return textwrap.wrap(" ".join(words), 95)[:lines]


def scene(lines: list[str]) -> Image.Image:
    """An A4 page in 11-point type, with a red stamp at its top left, askew and in uneven light."""
    page = Image.new("RGB", (2480, 3508), (236, 230, 216))
    pen, font = ImageDraw.Draw(page), ImageFont.load_default(45)
    pen.rectangle((200, 110, 620, 270), fill=(200, 30, 30))
    for number, line in enumerate(lines):
        pen.text((210, 340 + 58 * number), line, font=font, fill=(35, 35, 40))
    table = Image.new("RGB", (3024, 4032), (110, 80, 55))
    table.paste(page, (270, 260))
    table = table.rotate(1.5, Image.Resampling.BILINEAR, fillcolor=(110, 80, 55))
    shade = Image.linear_gradient("L").resize(table.size).point(lambda level: 255 - level // 3)
    lit = ImageChops.multiply(table, shade.convert("RGB")).filter(ImageFilter.BoxBlur(1))
    return ImageChops.add(lit, Image.effect_noise(lit.size, 6).convert("RGB"), offset=-128)


def photograph(upright: Image.Image) -> bytes:
    """It lies on its side, as a phone held upright stores it, and says where and by what it was made."""
    exif, file = Image.Exif(), io.BytesIO()
    exif.update({ExifTags.Base.Orientation: 6, ExifTags.Base.Model: CAMERA})
    exif.get_ifd(ExifTags.IFD.GPSInfo)[ExifTags.GPS.GPSLatitude] = (51.0, 30.0, 26.0)
    stored = upright.transpose(Image.Transpose.ROTATE_90)
    stored.save(file, "JPEG", quality=92, exif=exif, comment=CAMERA, xmp=CAMERA.encode())
    return file.getvalue() + f"a motion photo's video, by {CAMERA}".encode()


def check_is_the_page(file: bytes) -> None:
    """It is upright, has the pixels that 11-point type needs, and says nothing of its camera."""
    picture = Image.open(io.BytesIO(file))
    assert CAMERA.encode() not in file and not picture.getexif()
    assert picture.height > picture.width >= 600
    stamp = picture.convert("RGB").getpixel((picture.width * 21 // 100, picture.height * 12 // 100))
    assert isinstance(stamp, tuple) and stamp[0] > 2 * stamp[1]
