package cutline.job;

import cutline.control.Row;
import cutline.control.Table;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/** See {@link HeldLease#patientControl}. A write is not repeated, as it may have taken effect. */
record PatientTable(Table table, HeldLease heldLease) implements Table {
    @Override
    public Optional<Row<BsonDocument>> get(String id) {
        return heldLease.outlastingElection(() -> table.get(id));
    }

    @Override
    public List<Row<BsonDocument>> list(Collection<String> prefixes) {
        return heldLease.outlastingElection(() -> table.list(prefixes));
    }

    @Override
    public Optional<Row<BsonDocument>> insert(String id, BsonDocument value) {
        return table.insert(id, value);
    }

    @Override
    public Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value) {
        return table.replace(expected, value);
    }

    @Override
    public boolean delete(Row<?> expected) {
        return table.delete(expected);
    }

    @Override
    public void deleteUnder(String prefix, Collection<String> spared) {
        table.deleteUnder(prefix, spared);
    }

    @Override
    public Table forDocuments() {
        return new PatientTable(table.forDocuments(), heldLease);
    }
}
