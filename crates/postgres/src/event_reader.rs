//! The stage of the pipeline that precedes the state machine: it decodes messages, and converts their rows. No I/O.

use bytes::{Bytes, BytesMut};
use livejoin_data::Bump;

use crate::decoder::{Change, Decoder, Event};
use crate::error::Result;
use crate::tables::RowConverters;

pub(crate) struct EventReader {
    decoder: Decoder,
    /// Those that the state machine had after some earlier batch. It ignores the results of an outdated one.
    pub converters: RowConverters,
    arena: Bump,
    packed_bytes: BytesMut,
}

impl EventReader {
    pub fn new(decoder: Decoder) -> Self {
        Self { decoder, converters: RowConverters::default(), arena: Bump::new(), packed_bytes: BytesMut::new() }
    }

    /// An error takes effect only after the events before it.
    pub fn read_event(&mut self, message: Bytes) -> Option<Result<Event>> {
        let mut event = self.decoder.decode_message(message).transpose()?;
        if let Ok(Event::Change(_, Change::Row(change))) = &mut event
            && let Some(converter) = self.converters.get(&change.relation_id)
        {
            self.arena.reset();
            change.converted = converter.convert_ahead(change, &self.arena, &mut self.packed_bytes);
        }
        Some(event)
    }
}
