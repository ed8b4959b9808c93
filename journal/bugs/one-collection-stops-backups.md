# One collection in `admin` left nothing restorable

Found by a model that wrote none of the code.

- **How it showed.** A client whose URI ended in `/admin` wrote there. Every backup failed, and excluding the collection did not help.
- **Cause.** The check for what cannot be restored failed the whole group, and did not look at the excluded names.
- **Fix.** A user's collection in `admin` or `config` is named in the backup's result, and everything else is kept. What is still refused by name can be excluded.
- **Test.** `UnsupportedIT`.
