package cutline.copy;

import com.google.common.collect.Sets;
import cutline.archive.Archive;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals.Version;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.copy.Documents.Document;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A new ledger can add times that only the new withdrawals cover, and the old ledger has times that only the old ones cover. So
 * while the ledger changes, the copy must have both.
 */
final class EarlyWithdrawals {
    private static final StoredForm<Version> FORM = StoredForm.of(Version.class);

    private EarlyWithdrawals() {}

    /**
     * What to write first, if anything. A version that has both takes the number before the new one. That is free, since no single
     * change both withdraws times and puts others back.
     *
     * @param records those that the copy is about to get
     */
    static Optional<Document> before(List<Document> records, Archive copy) {
        return records.stream()
                .filter(record -> record.key().startsWith(Archive.WITHDRAWALS + "/"))
                .findAny()
                .flatMap(next -> bridgeTo(next, new Sequence<>(copy.store(), Archive.WITHDRAWALS, FORM)));
    }

    private static Optional<Document> bridgeTo(Document next, Sequence<Version> copied) {
        List<Withdrawal> wanted = FORM.decode(next.key(), next.bytes()).withdrawn();
        Optional<Sequence.Numbered<Version>> last = copied.last();
        if (last.isEmpty() || wanted.containsAll(last.get().value().withdrawn())) {
            return Optional.of(next);
        }
        Set<Withdrawal> both = Sets.newLinkedHashSet(last.get().value().withdrawn());
        long index = copied.indexOf(next.key()) - 1;
        return both.addAll(wanted) && index > last.get().index()
                ? Optional.of(new Document(copied.key(index), FORM.encode(new Version(List.copyOf(both)))))
                : Optional.empty();
    }
}
