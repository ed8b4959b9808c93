package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.kit.Reconfiguration;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Connector;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Only a real server can say which reconfigurations it takes. */
class MemberAdmissionIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void itIsAdmittedBesideAnArbiterAndARejectedChangeIsNotRetried() {
        ReplicaSet group = LAB.cluster(
                        ClusterSpec.replicaSet().version(Disaster.VERSION).withoutLogins())
                .groups()
                .getFirst();
        group.primary().admin(Document.parse("{setDefaultRWConcern: 1, defaultWriteConcern: {w: 1}}"));
        Reconfiguration.rejoin(group, group.secondaries().getFirst(), "{arbiterOnly: true}");
        Node member = group.secondaries().getFirst();
        group.remove(member);

        try (Connector connector = new Connector(new ConnectionString(group.uri()))) {
            Server primary = connector.primary(group.seedList());
            MemberAdmission admission = new MemberAdmission(primary, member.address(), () -> {});
            Await.until("its admission", admission::step);
            assertThat(ReplicaSetConfig.read(primary::run)
                            .hosts(each -> each.getNumber("votes").intValue() == 1
                                    && each.getNumber("priority").intValue() == 1
                                    && !Fields.flag(each, "hidden", false)))
                    .contains(member.address());

            MemberAdmission noSuchPort = new MemberAdmission(primary, "127.0.0.1:99999", () -> {});
            assertThatThrownBy(() -> Await.until("its rejection", noSuchPort::step))
                    .isInstanceOf(Failure.class)
                    .hasMessageContaining("will not admit it");
        }
    }
}
