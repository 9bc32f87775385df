//! The gossip of prepares and commits, which names each by its signer's index.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{MAX_SIGNERS, Signature, SignerIndex, Statement};

use super::{bitmap::Bitmap, decoding::create_data_error, dictionary::Reference};

/// Ends a list.
const END: u8 = 255;
/// Skips this many indexes. A lower byte skips that many, and names the next.
const SKIP: u8 = 254;

/// Ascending indexes below [`MAX_SIGNERS`], encoded as one byte per gap.
#[derive(Clone, Debug, Default)]
pub struct SignerList(pub Vec<SignerIndex>);

impl BorshSerialize for SignerList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut next_index = 0;
        for &index in &self.0 {
            let gap = index - next_index;
            (0..gap / u16::from(SKIP)).try_for_each(|_| SKIP.serialize(writer))?;
            ((gap % u16::from(SKIP)) as u8).serialize(writer)?;
            next_index = index + 1;
        }
        END.serialize(writer)
    }
}

impl BorshDeserialize for SignerList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut indexes, mut next_index) = (Vec::new(), 0);
        while let gap @ ..=SKIP = u8::deserialize_reader(reader)? {
            next_index += u16::from(gap);
            if usize::from(next_index) >= MAX_SIGNERS {
                return Err(create_data_error(format!("signer index {next_index} is not below {MAX_SIGNERS}")));
            } else if gap != SKIP {
                indexes.push(next_index);
                next_index += 1;
            }
        }
        Ok(Self(indexes))
    }
}

/// The gossip on one statement for one peer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignatureBatch {
    pub statement: Reference<Statement>,
    /// In ascending order of the indexes.
    #[borsh(serialize_with = "write_signatures", deserialize_with = "read_signatures")]
    pub signatures: Vec<(SignerIndex, Signature)>,
    /// Further signatures that the sender has verified since its last batch.
    pub announcements: SignerList,
    pub requests: SignerList,
    /// Of votes on the block of a prepare statement.
    pub echoes: Vec<std::sync::Arc<nilvara_types::VoteEcho>>,
}

fn write_signatures<W: io::Write>(signatures: &[(SignerIndex, Signature)], writer: &mut W) -> io::Result<()> {
    SignerList(signatures.iter().map(|&(index, _)| index).collect()).serialize(writer)?;
    signatures.iter().try_for_each(|(_, signature)| signature.serialize(writer))
}

fn read_signatures<R: io::Read>(reader: &mut R) -> io::Result<Vec<(SignerIndex, Signature)>> {
    let SignerList(indexes) = SignerList::deserialize_reader(reader)?;
    indexes.into_iter().map(|index| Ok((index, Signature::deserialize_reader(reader)?))).collect()
}

/// The signers of one epoch whose signatures the receiver only announces to the sender. It pushes all others.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PushFilter {
    pub epoch: u64,
    pub prepares: Bitmap,
    pub commits: Bitmap,
}
