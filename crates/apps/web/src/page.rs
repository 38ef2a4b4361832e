//! The frame of every page, and the one way to put what a person wrote into it.

use axum::Router;
use axum::http::header;
use axum::routing::{MethodRouter, get};
use maud::{DOCTYPE, Markup, html};

use crate::Language;
use crate::inert::{is_unshowable, with_line_feeds};
use crate::language::ENGLISH;

/// A whole document. `assets` are paths of the page's own `.css` and `.js` files.
pub fn page(title: &str, assets: &[&str], body: Markup) -> Markup {
    document(&ENGLISH, title, assets, html! {}, body)
}

pub(crate) fn document(
    language: &Language,
    title: &str,
    assets: &[&str],
    head: Markup,
    body: Markup,
) -> Markup {
    html! {
        (DOCTYPE)
        html lang=(language.tag()) dir=(language.direction()) {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                link rel="icon" href="./icon.svg";
                link rel="stylesheet" href="./base.css";
                @for path in assets {
                    @if path.ends_with(".js") {
                        script src=(path) defer {}
                    } @else {
                        link rel="stylesheet" href=(path);
                    }
                }
                (head)
            }
            body { (body) }
        }
    }
}

/// A document for someone who is not signed in, which wipes what is typed and left in it. It needs
/// [`Sessions::routes`].
///
/// Without scripts it can't tell typing from idling, so it waits longer and then loads afresh.
///
/// [`Sessions::routes`]: crate::Sessions::routes
pub fn locked_page(title: &str, assets: &[&str], body: Markup) -> Markup {
    ENGLISH.locked_page(title, assets, body)
}

/// A document that leaves the screen when its session ends. It needs [`Sessions::routes`].
///
/// Without scripts nothing can empty a page, so a clear frame lies over it and turns opaque. A
/// control with the class `uncovered` stays in sight, so that a draft can still be handed in.
///
/// [`Sessions::routes`]: crate::Sessions::routes
pub fn signed_in_page(title: &str, assets: &[&str], body: Markup) -> Markup {
    ENGLISH.signed_in_page(title, assets, body)
}

impl Language {
    /// A [`locked_page`] in this language.
    pub fn locked_page(&self, title: &str, assets: &[&str], body: Markup) -> Markup {
        let afresh = html! { noscript { meta http-equiv="refresh" content="300; url=./"; } };
        document(self, title, &[&["./locked.js"], assets].concat(), afresh, body)
    }

    /// A [`signed_in_page`] in this language.
    pub fn signed_in_page(&self, title: &str, assets: &[&str], body: Markup) -> Markup {
        let body = html! {
            p #trouble .notice.bad role="alert" hidden {}
            (body)
            noscript { iframe #curtain src="./curtain" title=(self.say("curtain")) tabindex="-1" {} }
        };
        document(self, title, &[&["./session.js"], assets].concat(), html! {}, body)
    }
}

/// Belongs in every form that carries what someone typed.
///
/// A form whose answer is no redirect, as when the program has stopped, stays in the tab's history
/// with all its fields. Chromium writes that to disk, unless one of them is a password that is filled
/// in. This one has no name, so it isn't sent, and is of a kind that nobody is asked to save.
pub fn unrecorded() -> Markup {
    html! { input type="password" value="-" autocomplete="one-time-code" readonly hidden; }
}

/// A person's text: escaped, with its line breaks, and with its direction kept to itself.
///
/// A character that would reorder its neighbours, or part them unseen, is shut in a box that names it.
pub fn text(text: &str) -> Markup {
    let text = with_line_feeds(text);
    let mut overrides = text.chars().filter(|c| is_unshowable(*c));
    html! {
        div.text dir="auto" {
            @for plain in text.split(is_unshowable) {
                (plain)
                @if let Some(c) = overrides.next() { span.override dir="ltr" data-code=(c.escape_unicode()) { (c) } }
            }
        }
    }
}

/// The style sheet and the icon that every page names.
pub fn base_assets() -> Router {
    Router::new()
        .route("/base.css", asset("text/css", include_str!("base.css")))
        .route("/icon.svg", asset("image/svg+xml", include_str!("icon.svg")))
}

/// A route for a file compiled into the program.
pub fn asset<S>(media_type: &'static str, body: &'static str) -> MethodRouter<S>
where
    S: Clone + Send + Sync + 'static,
{
    get(async move || ([(header::CONTENT_TYPE, format!("{media_type}; charset=utf-8"))], body))
}
