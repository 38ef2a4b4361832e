//! Following the directory through pauses and changes of seats.

mod pauses;
mod seats;
