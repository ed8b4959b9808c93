package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.standby.StandingBy;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** At the validation level {@code constraint}, the server refuses {@code bypassDocumentValidation}. */
class ConstraintValidatorIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String FLAG = "featureFlagConstraintValidationLevel=true";
    private static final String CREATE =
            "{create: '%s', validator: {n: {$type: 'int'}}, validationLevel: 'constraint'%s}";

    @Test
    void itsCollectionsComeBackByEveryRoute() {
        Rewinding shop = Rewinding.in(Rewinding.backedUp(LAB.sandbox(flagged())), "shop");
        shop.run(CREATE.formatted("orders", ""));
        shop.run(CREATE.formatted("spelled", ", validationAction: 'error'"));
        shop.run(CREATE.formatted("broken", ""));
        for (String name : new String[] {"orders", "spelled", "broken"}) {
            shop.run("{insert: '%s', documents: [{_id: 1, n: 1}, {_id: 2, n: 2}, {_id: 3, n: 3}]}".formatted(name));
        }
        breakTheConstraint(shop, 5);
        Snapshot good = shop.remember();

        UUID orders = shop.uuid("orders");
        for (String method : new String[] {"rewind", "load", "files"}) {
            shop.update("orders", "{_id: 1}", "{$set: {n: 0}}");
            shop.delete("orders", "{_id: 2}");
            shop.delete("broken", "{}");
            new Restoring(shop.sandbox(), method).restore(good);
            shop.restoring().assertHolds(good);
            if (method.equals("rewind")) {
                assertThat(shop.uuid("orders")).as("rewound in place").isEqualTo(orders);
            }
        }

        shop.delete("orders", "{_id: 2}");
        shop.restoring().restore(good, "--only", "shop.orders", "--id", "2");
        shop.restoring().assertHolds(good);

        Snapshot before = shop.remember();
        shop.update("orders", "{}", "{$set: {n: 0}}");
        shop.remember();
        shop.sandbox()
                .cli()
                .json(
                        "undo",
                        "shop.orders",
                        "--since",
                        ClusterTime.of(before.time()).toString(),
                        "--yes");
        shop.restoring().assertHolds(good);

        followAndPromote(shop);
    }

    private static void followAndPromote(Rewinding shop) {
        try (Sandbox second = LAB.sandbox(flagged().withoutLogins())) {
            StandingBy standby = new StandingBy(second);
            Snapshot first = shop.remember();
            standby.follow(shop.sandbox().store());
            standby.awaitReady(first.time());
            shop.update("orders", "{}", "{$inc: {n: 1}}");
            breakTheConstraint(shop, 6);
            shop.run("{collMod: 'spelled', validationLevel: 'strict'}");
            shop.run("{collMod: 'spelled', validator: {n: {$type: 'string'}}}");
            shop.run("{insert: 'spelled', documents: [{n: 'one'}]}");
            Snapshot later = shop.remember();
            standby.promote(later);
            standby.assertHolds(later);
        }
    }

    private static void breakTheConstraint(Rewinding shop, int id) {
        shop.collection("broken").countDocuments();
        shop.sandbox().cluster().shard(0).primary().admin(Document.parse("""
                {applyOps: [{op: 'i', ns: 'shop.broken', o: {_id: %d, n: 'text'}}], bypassDocumentValidation: true}""".formatted(id)));
    }

    private static ClusterSpec flagged() {
        return ClusterSpec.sharded(1)
                .members(1)
                .version("8.3.7")
                .mongodArguments("--setParameter", FLAG)
                .mongosArguments("--setParameter", FLAG);
    }
}
