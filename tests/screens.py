"""The source's page, with no browser."""

import re
from urllib.parse import urlencode
from urllib.request import HTTPCookieProcessor, HTTPErrorProcessor, build_opener

from support import until


class Unfollowed(HTTPErrorProcessor):
    """Stops at a redirect, which is the first that a browser hears of success."""

    def http_response(self, request, response):
        return response


class Screens:
    """The page, as a browser without scripts uses it."""

    def __init__(self, url: str) -> None:
        self.url, self.browser = url, build_opener(HTTPCookieProcessor, Unfollowed)
        self.browser.addheaders = [("Origin", url.rsplit("/", 2)[0])]

    def get(self, screen: str = "") -> str:
        return self.browser.open(self.url + screen).read().decode()

    def post(self, screen: str, **fields: str) -> None:
        assert self.browser.open(self.url + screen, urlencode(fields).encode()).status in (204, 303)

    def hidden(self, screen: str) -> dict[str, str]:
        return dict(re.findall(r'type="hidden" name="(\w+)" value="(\w*)"', self.get(screen)))

    def submit(self, screen: str, to: str, **fields: str) -> None:
        self.post(to, **self.hidden(screen), **fields)

    def newsroom(self) -> str:
        until(lambda: "Connecting" not in self.get() and "not reachable" not in self.get("write"))
        return re.findall(r'option value="([^"]+)"', self.get("write"))[0]
