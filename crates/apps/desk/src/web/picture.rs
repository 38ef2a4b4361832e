//! A source's picture, in a thread. The browser is given only a new file of its pixels.

use axum::extract::Query;
use axum::http::header;
use axum::response::IntoResponse;
use lanternwire_message::MessageId;
use maud::{Markup, html};

use super::visit::Visit;
use super::{blocking, parts};
use crate::{Error, PictureView, ThreadId};

#[derive(serde::Deserialize)]
pub(super) struct Which {
    thread: ThreadId,
    message: MessageId,
}

pub(super) async fn png(
    visit: Visit,
    Query(Which { thread, message }): Query<Which>,
) -> Result<impl IntoResponse, Error> {
    let copy =
        move || visit.with(move |desk, login, _| desk.picture(login, thread, message))?.png();
    Ok(([(header::CONTENT_TYPE, "image/png")], blocking(copy).await?))
}

/// A click enlarges it over the page, since a tab of its own would outlast a lock.
pub(super) fn figure(thread: ThreadId, message: MessageId, picture: &PictureView) -> Markup {
    html! {
        @if let Some((width, height)) = picture.size {
            label.picture {
                input id={ "enlarge-" (hex::encode(message.0)) } type="checkbox" aria-label="Show the picture at full size" form="none";
                img src={ "./picture?thread=" (thread) "&message=" (hex::encode(message.0)) }
                    width=(width) height=(height) loading="lazy"
                    alt="A picture from the source. If it doesn't show, it is damaged.";
            }
        } @else {
            p.notice.bad { (parts::sentence(&Error::BadPicture)) }
        }
    }
}
