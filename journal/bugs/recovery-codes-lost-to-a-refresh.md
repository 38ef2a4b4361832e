# A refresh signed a journalist out as their second factor came on

- **Found by** one failure of `test_where_it_is_required_a_member_without_one_sees_nothing_else` on a busy machine.
- **How it showed.** The factor was on, and its recovery codes were never shown.
- **Cause.** By the request log: the page's own refresh read the session's login just before the desk replaced it, was refused, and ended the session.
- **Fix.** A session's requests take turns from reading the login to storing its successor.
- **Test.** None forces that order. The browser tests of second factors meet it only by chance.
