package io.freshet.postgres;

import io.freshet.connect.api.Connector;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.feed.PostgresLink;
import io.freshet.runtime.Env;
import java.util.List;

/**
 * Follows PostgreSQL by logical decoding.
 *
 * @param node the capture node's own loop, whose configuration unlike a source's knows the cluster's history
 */
public record PostgresConnector(Env node) implements Connector {
    @Override
    public Connector.Link link(Env loop, SourceDef source, Connector.Host host) {
        return new PostgresLink(loop, node.config(), source, host);
    }

    @Override
    public void rehearse(SourceDef source) {
        new PostgresSources(node.config()).rehearse(source);
    }

    @Override
    public List<String> remove(SourceDef source) {
        return new PostgresSources(node.config()).remove(source);
    }
}
