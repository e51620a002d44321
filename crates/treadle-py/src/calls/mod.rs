//! What any process may ask of its owner: to make objects, and to find out about them.

pub mod actors;
pub mod cluster;
pub mod failure;
pub mod feed;
pub mod get;
pub mod insight;
pub mod objects;
pub mod printed;
pub mod stream;
pub mod template;
pub mod wait;
