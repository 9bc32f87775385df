//! Reads an untrusted XML document in bounded memory, one small subtree at a time.

use std::{
    fmt::Display,
    io::{BufReader, Chain, Cursor, Read, Take},
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::{
    NsReader, Reader, XmlVersion, encoding::DecodingReader, escape::resolve_xml_entity, events::Event,
    name::ResolveResult,
};

pub const MAX_DOCUMENT_BYTES: u64 = 1 << 30;
/// The limit of a subtree, and of the markup between two subtrees.
const MAX_SUBTREE_BYTES: u64 = 1 << 20;
/// pain.001 needs 14 levels.
const MAX_DEPTH: usize = 32;
const MAX_DECLARATION_BYTES: u64 = 1 << 10;
/// Its content has any namespace.
const ENVELOPE_NAME: &str = "Envlp";

/// Returns whether `prefix` starts with markup in UTF-8 or UTF-16.
pub fn is_xml(prefix: &[u8]) -> bool {
    DecodingReader::new(prefix).bytes().map_while(Result::ok).find(|byte| !byte.is_ascii_whitespace()) == Some(b'<')
        || prefix.starts_with(b"<")
}

#[derive(Default)]
pub(crate) struct Element {
    /// Without a prefix.
    pub name: String,
    /// The attribute `Ccy`, which is the only one in ISO 20022.
    pub currency: Option<String>,
    text: String,
    pub children: Vec<Element>,
}

impl Element {
    pub fn list_children<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Self> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// Fails if an element on `path`, whose names are separated by slashes, is repeated.
    pub fn find_element(&self, path: &str) -> Result<Option<&Self>> {
        path.split('/').try_fold(Some(self), |parent, name| {
            let Some(parent) = parent else { return Ok(None) };
            let mut children = parent.list_children(name);
            let child = children.next();
            ensure!(children.next().is_none(), "{} has more than one {name}", parent.name);
            Ok(child)
        })
    }

    pub fn get_element(&self, path: &str) -> Result<&Self> {
        self.find_element(path)?.with_context(|| format!("{} has no {path}", self.name))
    }

    /// Returns the text without surrounding whitespace.
    pub fn get_text(&self) -> Result<&str> {
        ensure!(
            self.children.is_empty(),
            "{} contains the element {}, expected text",
            self.name,
            self.children[0].name
        );
        Ok(self.text.trim_ascii())
    }

    /// An empty element counts as absent.
    pub fn find_text(&self, path: &str) -> Result<Option<&str>> {
        Ok(self.find_element(path)?.map(Self::get_text).transpose()?.filter(|text| !text.is_empty()))
    }

    pub fn parse_text<T: FromStr<Err: Display>>(&self) -> Result<T> {
        let text = self.get_text()?;
        text.parse().map_err(|error| anyhow!("{} is {:?}: {error}", self.name, format!("{text:.64}")))
    }
}

type Source<R> = Take<DecodingReader<BufReader<Take<Chain<Cursor<Vec<u8>>, R>>>>>;

pub(crate) struct XmlReader<R> {
    reader: NsReader<Source<R>>,
    buffer: Vec<u8>,
    /// The text before the last tag.
    text: String,
    /// The root's namespace, which all elements must have.
    pub namespace: String,
    depth: usize,
    /// The depth of the outermost open [`ENVELOPE_NAME`].
    envelope_depth: Option<usize>,
    /// Counted from 1.
    pub line_number: usize,
}

impl<R: Read> XmlReader<R> {
    /// The encoding is that of a byte order mark, else that of the declaration, else UTF-8.
    pub fn new(mut input: R) -> Result<Self> {
        let mut prefix = Vec::new();
        input.by_ref().take(MAX_DECLARATION_BYTES).read_to_end(&mut prefix)?;
        let declared_encoding = match Reader::from_reader(&prefix[..]).read_event() {
            Ok(Event::Decl(declaration)) if prefix.starts_with(b"<?xml") && declaration.encoding().is_some() => {
                Some(declaration.encoder().context("the XML declaration names an unknown encoding")?)
            }
            _ => None,
        };
        let input = Cursor::new(prefix).chain(input).take(MAX_DOCUMENT_BYTES + 1);
        let mut decoder = DecodingReader::new(BufReader::with_capacity(1 << 16, input));
        // A later call can panic. A declaration that is readable as ASCII is not UTF-16, whatever it says.
        declared_encoding.inspect(|encoding| decoder.set_encoding(encoding.output_encoding()));
        let mut reader = NsReader::from_reader(decoder.take(MAX_SUBTREE_BYTES));
        reader.config_mut().expand_empty_elements = true;
        let (buffer, text, namespace) = Default::default();
        Ok(Self { reader, buffer, text, namespace, depth: 0, envelope_depth: None, line_number: 1 })
    }

    /// Returns the next child of the open element without its content, or `None` at its end.
    pub fn open_child(&mut self) -> Result<Option<Element>> {
        self.reader.get_mut().set_limit(MAX_SUBTREE_BYTES);
        let child = self.read_tag()?;
        self.check_whitespace().map(|()| child)
    }

    /// Reads the content of `element`, which [`Self::open_child`] has just returned.
    pub fn read_content(&mut self, mut element: Element) -> Result<Element> {
        while let Some(child) = self.read_tag()? {
            self.check_whitespace()?;
            element.children.push(self.read_content(child)?);
        }
        if element.children.is_empty() {
            element.text.push_str(&self.text);
        } else {
            self.check_whitespace()?;
        }
        Ok(element)
    }

    fn check_whitespace(&self) -> Result<()> {
        let text = self.text.trim_ascii();
        ensure!(
            text.is_empty() || self.envelope_depth.is_some(),
            "expected an element, but found the text {:?}",
            format!("{text:.64}")
        );
        Ok(())
    }

    /// Returns `None` for an end tag, and at the end of the document.
    fn read_tag(&mut self) -> Result<Option<Element>> {
        self.text.clear();
        loop {
            self.buffer.clear();
            let result = self.reader.read_event_into(&mut self.buffer);
            let source = self.reader.get_ref();
            ensure!(source.limit() > 0, "an element exceeds the limit of {MAX_SUBTREE_BYTES} bytes");
            ensure!(
                source.get_ref().get_ref().get_ref().limit() > 0,
                "the file exceeds the limit of {MAX_DOCUMENT_BYTES} bytes"
            );
            let event = result.map_err(|error| match error {
                quick_xml::Error::Encoding(_) => anyhow!(
                    "the text after this line is not valid {}; name the file's encoding in its XML declaration",
                    source.get_ref().encoding().name()
                ),
                error => anyhow!("malformed XML: {error}"),
            })?;
            self.line_number += event.bytes().filter(|&byte| byte == b'\n').count();
            match event {
                Event::Start(tag) => {
                    self.depth += 1;
                    ensure!(self.depth <= MAX_DEPTH, "the elements are nested deeper than {MAX_DEPTH} levels");
                    let (namespace, name) = self.reader.resolver().resolve_element(tag.name());
                    let name = name.into_inner();
                    let namespace = if let ResolveResult::Bound(namespace) = namespace { namespace.0 } else { "" };
                    if self.depth == 1 {
                        self.namespace = namespace.into();
                    }
                    ensure!(
                        namespace == self.namespace || self.envelope_depth.is_some(),
                        "{name:.64} has the namespace \"{namespace:.100}\", expected that of the root element"
                    );
                    self.envelope_depth = self.envelope_depth.or((name == ENVELOPE_NAME).then_some(self.depth));
                    let mut element = Element { name: format!("{name:.64}"), ..Element::default() };
                    for attribute in tag.attributes() {
                        let attribute = attribute.context("malformed XML")?;
                        let value = attribute.normalized_value(XmlVersion::Implicit1_0).context("malformed XML")?;
                        if attribute.key.0 == "Ccy" {
                            element.currency = Some(value.into());
                        }
                    }
                    return Ok(Some(element));
                }
                Event::End(_) => {
                    self.envelope_depth.take_if(|depth| *depth == self.depth);
                    self.depth -= 1;
                    return Ok(None);
                }
                Event::Text(text) => self.text.push_str(&text),
                Event::CData(text) => self.text.push_str(&text),
                Event::GeneralRef(name) => match name.resolve_char_ref().context("malformed XML")? {
                    Some(character) => self.text.push(character),
                    None => self.text.push_str(
                        resolve_xml_entity(&name)
                            .with_context(|| format!("the entity &{:.64}; is undefined", &*name))?,
                    ),
                },
                Event::DocType(_) => bail!("the file has a DOCTYPE; DTDs and entity definitions are not allowed"),
                Event::Eof if self.depth > 0 => bail!("the file ends inside an element, so it is truncated"),
                Event::Eof => return Ok(None),
                Event::Comment(_) | Event::Decl(_) | Event::PI(_) | Event::Empty(_) => {}
            }
        }
    }
}
