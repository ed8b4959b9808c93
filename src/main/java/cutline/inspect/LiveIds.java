package cutline.inspect;

import com.google.common.collect.Lists;
import com.mongodb.MongoServerException;
import com.mongodb.client.model.Filters;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.chain.StoredForm;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.mongo.Cluster;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster itself which documents exist, where the store cannot tell {@code forget}. The operator's role may read none, so
 * an agent asks for it. The ids then go by way of the store, as that role may read the control rows.
 */
public record LiveIds(Cluster cluster, ObjectStore store) {
    private static final int IDS_IN_A_QUERY = 1000;
    private static final String FOLDER = "probe/ids-";
    private static final StoredForm<Question> QUESTION = StoredForm.of(Question.class);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(250);

    /** @param ids each as {@code {_id: value}} */
    public record Question(String namespace, List<BsonDocument> ids) {}

    /** @param present the places in the question of the ids that exist; null until an agent has looked */
    public record Answer(String name, @Nullable List<Integer> present) {}

    public List<BsonValue> in(Name name, List<BsonValue> ids) {
        Question question = new Question(
                name.toString(), ids.stream().map(id -> Fields.of("_id", id)).toList());
        List<Integer> present;
        try {
            present = lookUp(question);
        } catch (MongoServerException e) {
            if (e.getCode() != ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
            present = askAgents(question);
        }
        return present.stream().map(ids::get).toList();
    }

    /** An agent's part. It also clears away what a command has left. */
    public void answerQuestions() {
        for (Row<Answer> row : answers().list()) {
            String name = row.value().name();
            if (row.age().compareTo(PATIENCE.multipliedBy(2)) > 0) {
                remove(name);
            } else if (row.value().present() == null) {
                QUESTION.get(store, FOLDER + name)
                        .ifPresent(asked -> answers().replace(row, new Answer(name, lookUp(asked))));
            }
        }
    }

    private List<Integer> askAgents(Question question) {
        String name = UUID.randomUUID().toString();
        Clock clock = new SystemClock();
        answers().put(name, new Answer(name, null));
        try {
            store.putIfAbsent(FOLDER + name, QUESTION.encode(question));
            for (Duration start = clock.uptime(); clock.since(start).compareTo(PATIENCE) < 0; clock.sleep(POLL)) {
                Optional<List<Integer>> present = answers().value(name).map(Answer::present);
                if (present.isPresent()) {
                    return present.get();
                }
            }
            throw new Refused("no agent has said whether " + question.namespace()
                    + " still has the documents; see 'cutline events'");
        } finally {
            remove(name);
        }
    }

    /** Under a collation the server also finds other spellings of an id, which are other documents. */
    private List<Integer> lookUp(Question question) {
        Name name = Name.parse(question.namespace());
        Server router = cluster.router(cluster.connector().hosts());
        List<BsonValue> ids = Lists.transform(question.ids(), Lookup::id);
        ErasedDocuments found = ErasedDocuments.of(Lists.partition(ids, IDS_IN_A_QUERY).stream()
                .flatMap(some -> router.find(name.db(), name.collection(), Filters.in("_id", some)).stream())
                .map(document -> Fields.of("_id", Lookup.id(document)))
                .toList());
        return IntStream.range(0, ids.size())
                .filter(place -> found.containsId(ids.get(place)))
                .boxed()
                .toList();
    }

    private void remove(String name) {
        store.delete(FOLDER + name);
        answers().deleteIf(name, _ -> true);
    }

    private Rows<Answer> answers() {
        return new Rows<>(cluster.control().table(), "live-ids/", Answer.class);
    }
}
