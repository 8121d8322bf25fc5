# callers-8: `putMany` garbled a typed array

**Found by** an independent tester of the apps' clients.

**How it showed.** A JavaScript caller gave a `Float32Array` of four items. The write was confirmed, and stored four bytes.

**Cause.** Nothing checked the type, and `Buffer.from` converts each item to one byte.

**Fix.** `put` and `putMany` refuse anything but a `Uint8Array` before they send, and copy it [at the door](callers-1-put-many-stores-part-of-a-value.md). The copy also keeps a caller that fills its array again from changing a write that is under way.

**Test.** "a value is stored as it was given, or refused", in `library.test.ts`.

**Cost.** One copy of each value. A string, which the types never allowed, is now refused too.
