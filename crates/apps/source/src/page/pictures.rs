//! Attaching a picture to what is being written.
//!
//! The source's file is dropped as soon as a picture has been made from it. That is held in memory
//! until it is sent or removed, or the page locks. A form names the picture that its screen showed,
//! so none is ever sent unseen. A picture belongs to one draft, and no other draft's screen shows it.

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use maud::Markup;

use super::{Reply, Shared, SignedIn, Words, go, held, oversized, views};
use crate::choice::Choice;
use crate::drafts::MAX_DRAFTS;
use crate::platform::page::{self as platform, block_in_place};
use crate::{BadPicture, MAX_FILE, Picture, SourceError};

/// What a form adds to its file.
const WRAPPING: usize = 16 << 10;

/// Past this many the oldest is dropped, and a form that names it is refused.
const MAX_ATTACHED: usize = 2 * MAX_DRAFTS;

/// The oldest first, and at most one for a draft.
pub type Attachments = Vec<Attached>;

#[derive(Clone)]
pub struct Attached {
    pub id: u64,
    pub picture: Picture,
    pub owner: Owner,
}

/// The draft that a picture belongs to. One with no text has an id too, but is not in the vault.
#[derive(Clone, Copy)]
pub struct Owner {
    pub draft: u64,
    pub thread: Option<u32>,
    pub choice: Option<Choice>,
}

pub fn add(all: &mut Attachments, new: Attached) {
    all.retain(|one| one.owner.draft != new.owner.draft);
    all.drain(..all.len().saturating_sub(MAX_ATTACHED - 1));
    all.push(new);
}

/// The editor that a picture is for.
#[derive(Clone, Copy, serde::Deserialize)]
pub struct For {
    ticket: u64,
}

impl For {
    /// Its draft and its screen.
    fn place(self, visit: &SignedIn) -> Result<(Owner, String), SourceError> {
        block_in_place(|| held(&visit.page.editors).place_of(self.ticket))
            .ok_or(SourceError::Locked)
    }
}

pub async fn ask(
    visit: SignedIn,
    t: Words,
    Query(editor): Query<For>,
) -> Result<Markup, SourceError> {
    Ok(views::ask_picture(t, editor.ticket, &editor.place(&visit)?.1, visit.page.take_notice()))
}

pub async fn attach(
    State(page): Shared,
    Query(editor): Query<For>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let form = oversized::read(body, MAX_FILE + WRAPPING).await.map_err(SourceError::system)?;
    let signed_in = || page.signed_in(&headers).ok_or(SourceError::Locked);
    let (owner, screen) = editor.place(&signed_in()?)?;
    let file = match form {
        Some(form) => file_in(form, &headers).await.ok_or(BadPicture::Unknown),
        None => Err(BadPicture::LargeFile(MAX_FILE >> 20)),
    };
    let picture = async { platform::picture(file?).await }.await;
    block_in_place(|| match picture {
        Ok(picture) => {
            let mut editors = held(&page.editors);
            // A lock or a wipe may have come meanwhile.
            signed_in()?;
            add(&mut editors.attached, Attached { id: rand::random(), picture, owner });
            Ok(go(&screen))
        }
        Err(why) => Ok(page.refuse(why, &format!("picture?ticket={}", editor.ticket))),
    })
}

async fn file_in(form: Vec<u8>, headers: &HeaderMap) -> Option<Vec<u8>> {
    let boundary =
        multer::parse_boundary(headers.get(header::CONTENT_TYPE)?.to_str().ok()?).ok()?;
    let mut fields = multer::Multipart::new(Body::from(form).into_data_stream(), boundary);
    Some(fields.next_field().await.ok()??.bytes().await.ok()?.into())
}

pub async fn show(visit: SignedIn, Path(id): Path<u64>) -> Response {
    let editors = block_in_place(|| held(&visit.page.editors));
    match editors.attached.iter().find(|one| one.id == id) {
        Some(one) => ([(header::CONTENT_TYPE, "image/jpeg")], one.picture.jpeg()).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}
