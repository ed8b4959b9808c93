# Encryption as a wrapper around the store

The needs: ranged reads of about 8 KiB from objects of up to 64 MB, empty plugs that stay empty, `create`'s read-back after a lost
reply, and no caller knowing about any of it.

## Options (only the chosen one was built)
- **One AEAD call per object.** No ranged reads.
- **An AEAD call per block, with no header.** No extra request. But two writes of one name (a slot that is deleted and written again)
  could be spliced, and we would be designing the segment scheme ourselves.
- **Tink's streaming AEAD.** A derived key per object, and numbered segments with the last one marked. Chosen.

Tink's seekable reader wants the stream's header and total length, which a ranged GET does not give. A 12-byte label in front holds the
plain length and the key id, and is part of the associated data. Label and header are cached per object. The cache can be stale, as
names can be reused, so a failed decryption fetches the header again before it reports damage. The key id is there because Tink would
otherwise try every key and fail alike for a wrong key and for damage.

16 KiB segments were chosen to be near a compressed block's size. Other sizes were not measured.

## The mark
Per-object checks cannot stop an agent that was started without the key from writing readable data into a new chain. So the first
write to any store, plain ones too, creates the object `encryption`, and every process reads it once. Marking only encrypted stores
would leave a race on an empty store; create-if-absent on one name settles it. Reads never create it, so `--from` writes nothing.

## Rotation
Adding a key and using it at once breaks a cluster while the file is being copied round: one agent writes what its peer cannot read.
Hence `rotate --prepare`. The file is read again on each call and parsed when its text changes, as modification times can repeat.

## Cost
One run each on a shared machine (load 6 to 10), against the directory server on loopback, where the store is as fast as it ever is.

| | Plain | Encrypted |
|---|---|---|
| PUT 16 MiB, 1 / 8 at once | 374 / 1,962 MB/s | 375 / 1,273 MB/s |
| GET 1 MiB ranges, 1 / 8 at once | 654 / 4,177 MB/s | 409 / 2,745 MB/s |
| GET 8 KiB range | 0.53 ms | 0.56 ms |

The equal figures for one PUT at a time are noise from the disk, not free encryption. An upload also holds a second copy of its object.
