//! Writes XML elements by their paths, whose names are separated by slashes.

use std::{
    borrow::Cow,
    io::{Result, Write},
};

use quick_xml::{
    Writer,
    events::{BytesEnd, BytesStart, BytesText, Event},
};

/// Returns the first bytes of every document with a message of `family`, such as `pain.002`.
macro_rules! format_prefix {
    ($family:literal) => {
        concat!(
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<!-- Written by Nilvara -->\n",
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:",
            $family
        )
    };
}
pub(crate) use format_prefix;

pub(crate) struct XmlWriter<W>(pub Writer<W>);

impl<W: Write> XmlWriter<W> {
    pub fn new(output: W) -> Self {
        Self(Writer::new(output))
    }

    /// `prefix` is from [`format_prefix`].
    pub fn start_document(mut output: W, prefix: &str, version: u8) -> Result<Self> {
        writeln!(output, "{prefix}.001.{version:02}\">")?;
        Ok(Self::new(output))
    }

    pub fn open_path(&mut self, path: &str) -> Result<()> {
        path.split('/').try_for_each(|name| self.0.write_event(Event::Start(BytesStart::new(name))))
    }

    pub fn close_path(&mut self, path: &str) -> Result<()> {
        path.rsplit('/').try_for_each(|name| self.0.write_event(Event::End(BytesEnd::new(name))))
    }

    /// Closes `path` and the line.
    pub fn close_line(&mut self, path: &str) -> Result<()> {
        self.close_path(path)?;
        self.0.get_mut().write_all(b"\n")
    }

    pub fn write_element(&mut self, path: &str, write_content: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.open_path(path)?;
        write_content(self)?;
        self.close_path(path)
    }

    /// Writes nothing for an empty `text`, which no schema allows. Replaces control characters and noncharacters with U+FFFD.
    pub fn write_text(&mut self, path: &str, text: &str) -> Result<()> {
        if text.is_empty() {
            return Ok(());
        }
        let is_illegal = |character: char| character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}');
        let text: Cow<_> =
            if text.contains(is_illegal) { text.replace(is_illegal, "\u{fffd}").into() } else { text.into() };
        self.write_element(path, |writer| writer.0.write_event(Event::Text(BytesText::new(&text))))
    }
}
