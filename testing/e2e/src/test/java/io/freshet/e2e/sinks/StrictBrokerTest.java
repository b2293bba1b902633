package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.sql.SQLException;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Sinks into a broker that checks rights, and allows only short transactions. */
class StrictBrokerTest {
    private static SinkTrial trial;
    private static KafkaBroker broker;
    private static Topics topics;

    @BeforeAll
    static void start() {
        broker = KafkaBroker.start(
                "transaction.max.timeout.ms=90000",
                "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "super.users=User:ANONYMOUS",
                "listener.security.protocol.map=CLIENTS:PLAINTEXT,CONTROLLER:PLAINTEXT,LOGIN:SASL_PLAINTEXT",
                "sasl.enabled.mechanisms=PLAIN",
                "listener.name.login.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_app='secret';");
        topics = new Topics(broker);
        trial = new SinkTrial(TestCluster.shared());
    }

    @AfterAll
    static void stop() throws SQLException {
        trial.dropSinks();
        broker.close();
    }

    @Test
    void takesAShorterTimeoutForItsTransactions() throws Exception {
        trial.createView("hurried", 2);
        trial.sql(topics.sink("hurried"));
        trial.awaitEqual("hurried", () -> topics.values("hurried"));
    }

    @Test
    void createSinkNamesEachRightThatIsMissing() throws Exception {
        trial.createView("entitled", 2);
        String create = "CREATE SINK entitled FROM entitled INTO KAFKA (brokers '" + broker.loginAddress()
                + "', topic 'entitled', key (k), user 'app', sasl_mechanism 'plain', sslmode 'disable', password 'secret')";
        trial.assertRefused("55000", "Describe, Read and Write on topic entitled", create);
        allow(ResourceType.TOPIC, "entitled", AclOperation.READ);
        eventually(() -> trial.assertRefused("55000", "Write on the transactional id freshet-entitled", create));
        allow(ResourceType.TRANSACTIONAL_ID, "freshet-entitled", AclOperation.WRITE);
        eventually(() -> trial.assertRefused("55000", "the right Create", create));
        allow(ResourceType.TOPIC, "entitled", AclOperation.CREATE);
        eventually(() -> trial.assertRefused("55000", "the rights Read and Write on topic entitled", create));
        allow(ResourceType.TOPIC, "entitled", AclOperation.WRITE);
        eventually(() -> trial.sql(create));
        trial.awaitEqual("entitled", () -> topics.values("entitled"));
    }

    private static void allow(ResourceType type, String prefix, AclOperation operation) throws Exception {
        try (Admin admin = topics.admin()) {
            admin.createAcls(List.of(new AclBinding(
                            new ResourcePattern(type, prefix, PatternType.PREFIXED),
                            new AccessControlEntry("User:app", "*", operation, AclPermissionType.ALLOW))))
                    .all()
                    .get();
        }
    }
}
