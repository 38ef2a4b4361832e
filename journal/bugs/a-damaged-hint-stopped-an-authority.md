# A damaged `witness.address` stopped an authority

- **Found by** a model tester.
- **Cause.** The file is only one more place to look for the directory, but failing to read it ended the start.
- **Fix.** The authority warns, and starts without it.
- **Test.** `an_authority_starts_though_the_note_of_its_witness_is_damaged`. It fails without the fix.
- **Cost.** Until the file is mended, an authority that knows no address still in use can't ask its own witness, and needs an exported genesis.
