"""Pictures and larger files, from a terminal."""

import io
import json
import os
import subprocess
import zipfile
from difflib import SequenceMatcher
from pathlib import Path

import pytest
from PIL import Image

from photos import check_is_the_page, memo, photograph, scene
from support import until
from terminal import Demo, Phone, at_desk, found


@pytest.fixture(scope="module")
def phone(demo: Demo, tmp_path_factory: pytest.TempPathFactory) -> Phone:
    return Phone(demo, tmp_path_factory.mktemp("pictures") / "phone")


def test_the_desk_exports_the_very_pixels_that_the_source_was_shown(
    demo: Demo, phone: Phone, tmp_path: Path
) -> None:
    photo, shown = tmp_path / "IMG 0001.JPG", tmp_path / "shown.jpg"
    photo.write_bytes(photograph(scene(memo(50))))
    said = phone.run("picture", photo, "--out", shown).stdout
    assert "min to send" in said and "can identify you" in said
    assert 50 << 10 < shown.stat().st_size <= 60 << 10
    check_is_the_page(shown.read_bytes())
    assert phone.run("picture", photo, "--out", photo).returncode == 1

    to = ("--to", demo["newsroom"], "--picture", photo)
    assert "send it in several parts" in phone.error("send", *to, "x" * 16_000)
    phone.json("send", *to, "A photographed memorandum", "--timeout", "300")
    assert "You, with a picture" in phone.run("read").stdout
    until(lambda: found(demo, "memorandum"))
    [thread] = found(demo, "memorandum")
    export = zipfile.ZipFile(io.BytesIO(at_desk(demo, "export", thread["id"], "--format", "zip")))
    text, picture = export.namelist()
    assert picture in export.read(text).decode()
    assert picture in at_desk(demo, "export", thread["id"], "--format", "csv").decode()
    check_is_the_page(export.read(picture))
    ours, theirs = (
        Image.open(file).convert("L").tobytes() for file in (shown, export.open(picture))
    )
    # Two decoders round differently.
    assert sum(abs(one - other) for one, other in zip(ours, theirs, strict=True)) < len(ours)


def test_a_photographed_page_of_small_print_stays_legible(phone: Phone, tmp_path: Path) -> None:
    lines, photo, shown = memo(50, seed=2), tmp_path / "page.jpg", tmp_path / "shown.jpg"
    photo.write_bytes(photograph(scene(lines)))
    phone.json("picture", photo, "--out", shown)
    # A reader would enlarge it too, and pass over the table and the stamp.
    text = Image.open(shown).convert("L").resize((2400, 3200)).crop((300, 450, 2110, 2880))
    text.save(enlarged := tmp_path / "enlarged.pgm")
    options = ["--psm", "6", "-c", "thresholding_method=2", "-c", "thresholding_kfactor=0.2"]
    alone = os.environ | {"OMP_THREAD_LIMIT": "1"}
    read = subprocess.check_output(["tesseract", enlarged, "-", *options], env=alone, text=True)
    words = " ".join(lines).split()
    same = SequenceMatcher(None, words, read.split(), autojunk=False).get_matching_blocks()
    share = sum(run.size for run in same) / len(words)
    print(f"Tesseract reads {share:.0%} of the words")
    assert share >= 0.85


@pytest.mark.parametrize(
    ("kind", "mode", "options"),
    [
        ("JPEG", "CMYK", {}),
        ("JPEG", "L", {"progressive": True}),
        ("JPEG", "RGB", {"subsampling": 1, "restart_marker_rows": 1}),
        ("MPO", "RGB", {"save_all": True, "append_images": [Image.new("RGB", (9, 9))]}),
        ("PNG", "1", {}),
        ("PNG", "P", {}),
        ("PNG", "LA", {}),
        ("PNG", "RGBA", {}),
        ("WEBP", "RGB", {}),
        ("WEBP", "RGBA", {"lossless": True}),
        ("GIF", "P", {"interlace": True}),
        ("BMP", "P", {}),
    ],
)
def test_a_picture_is_read_however_it_was_saved_and_whatever_its_name(
    phone: Phone, tmp_path: Path, kind: str, mode: str, options: dict[str, object]
) -> None:
    original = Image.new("RGB", (301, 203), "white")
    original.paste("black", (0, 0, 100, 100))
    original.convert(mode).save(tmp_path / "scan.dat", kind, **options)
    phone.json("picture", tmp_path / "scan.dat", "--out", tmp_path / "shown.jpg")
    shown = Image.open(tmp_path / "shown.jpg").convert("L")
    assert shown.size == original.size
    assert shown.tobytes()[0] < 20 and shown.tobytes()[-1] > 235


def test_a_file_that_cannot_be_sent_is_refused_by_its_cause(
    demo: Demo, phone: Phone, tmp_path: Path
) -> None:
    def saved(picture: Image.Image, kind: str) -> bytes:
        picture.save(file := io.BytesIO(), kind)
        return file.getvalue()

    jpeg, before = saved(Image.effect_noise((200, 200), 50), "JPEG"), phone.texts()
    for file, cause in [
        (b"", "not a picture"),
        (b"<svg xmlns='http://www.w3.org/2000/svg'/>", "not a picture"),
        (b"%PDF-1.7", "in the PDF format"),
        (b"\0\0\0\x18ftypheic\0\0\0\0mif1heic", "in the HEIC format"),
        (saved(Image.new("L", (9, 9)), "TIFF"), "in the TIFF format"),
        (jpeg[: len(jpeg) // 2], "damaged or incomplete"),
        (saved(Image.new("1", (12_000, 9_000)), "PNG"), "over 70 million pixels"),
        (jpeg + bytes(50 << 20), "over 50 MiB"),
    ]:
        (tmp_path / "photo.jpg").write_bytes(file)
        said = phone.error("send", "--to", demo["newsroom"], "--picture", tmp_path / "photo.jpg")
        assert cause in said and "photo.jpg" in said
    assert phone.texts() == before


def test_both_ends_have_one_hand_over_code_and_the_newsrooms_words(
    own_demo: Demo, tmp_path: Path
) -> None:
    demo, words = own_demo, "By post to Box 12.\nПо почте: а/я 12."
    phone, other = Phone(demo, tmp_path / "phone"), Phone(demo, tmp_path / "other")
    for text in ("Ledgers", "Minutes"):
        phone.json("send", "--to", demo["newsroom"], text)
    assert "how, in this conversation" in phone.run("hand-over", "1").stdout
    code = phone.json("hand-over", "1")["code"]
    assert code != phone.json("hand-over", "2")["code"]

    until(lambda: found(demo, "Ledgers"))
    arabic = code.translate(str.maketrans("0123456789", "٠١٢٣٤٥٦٧٨٩"))
    for typed in (code, code.replace(" ", ""), code.replace(" ", "-"), arabic):
        [thread] = found(demo, typed)
        assert thread["preview"] == "Ledgers"
    assert code in at_desk(demo, "read", thread["id"]).decode()

    at_desk(demo, "set", "--hand-over", words.replace("\n", "\r\n"))
    assert json.loads(at_desk(demo, "status", "--json"))["hand_over"] == words
    other.json("restore", phone.json("phrase", "1")["phrase"])
    expected = {"code": code, "words": words}
    until(lambda: other.json("newsrooms") and other.json("hand-over", "1") == expected)


def test_a_picture_with_no_text_reaches_the_desk(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    Image.new("RGB", (60, 40), "blue").save(tmp_path / "small.png")
    phone.json("send", "--to", demo["newsroom"], "--picture", tmp_path / "small.png")
    code = phone.json("hand-over", "1")["code"]
    until(lambda: [one["preview"] for one in found(demo, code)] == ["[Picture] "])
