package io.freshet.catalog;

import io.freshet.catalog.access.RoleDef;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;

/** One record of a catalog. Logs, checkpoints, backups and links hold a catalog as a list of these, so a new kind of object needs only a new case. */
public sealed interface CatalogEntry
        permits Property,
                CatalogEntry.Source,
                CatalogEntry.Followed,
                CatalogEntry.Table,
                CatalogEntry.View,
                CatalogEntry.Request,
                CatalogEntry.Closing,
                CatalogEntry.Frozen,
                CatalogEntry.Ending,
                CatalogEntry.Index,
                CatalogEntry.Role,
                CatalogEntry.Schema,
                CatalogEntry.Inlined,
                CatalogEntry.Kept,
                CatalogEntry.Sink {
    /** The entries of one kind have an order, which is kept. */
    enum Kind {
        @Tag(1)
        SOURCE,
        @Tag(2)
        FOLLOWED,
        @Tag(3)
        TABLE,
        @Tag(4)
        VIEW,
        @Tag(5)
        REQUEST,
        @Tag(6)
        DRAFT,
        @Tag(7)
        CLOSING,
        @Tag(8)
        RETIRED,
        @Tag(9)
        ENDING,
        @Tag(10)
        INDEX,
        @Tag(11)
        ROLE,
        @Tag(12)
        VERSION,
        @Tag(13)
        SCHEMA,
        @Tag(14)
        INLINED,
        @Tag(15)
        OWNER,
        @Tag(16)
        COMMENT,
        @Tag(17)
        SETTING,
        @Tag(18)
        DEFAULT_GRANT,
        @Tag(19)
        NAMING,
        @Tag(20)
        NAMES_VERSION,
        @Tag(21)
        FORMER_NAMES,
        @Tag(22)
        SPARED,
        @Tag(23)
        TRADED,
        @Tag(24)
        DEPARTED,
        @Tag(30)
        PASSING,
        @Tag(31)
        FORMER_SOURCE,
        @Tag(32)
        RENOUNCED,
        @Tag(70)
        ERAS,
        @Tag(71)
        MADE_IN,
        @Tag(72)
        MADE_AGAIN,
        @Tag(73)
        @Since(8)
        BIRTHS,
        @Tag(200)
        EXPIRY,
        @Tag(201)
        ROLLUP,
        @Since(8)
        @Tag(202)
        ROLLUP_QUERY,
        @Tag(250)
        BACKUPS,
        @Tag(33)
        CONTESTED,
        @Tag(40)
        FROZEN,
        @Tag(50)
        SINK,
        @Tag(60)
        KEPT,
        @Tag(61)
        SWAPPED_INPUT,
        @Tag(51)
        UNFINISHED_RUN
    }

    /** What tells an entry from all others. An object that has several of one kind gives each a {@code part}. */
    record Key(Kind kind, long id, String part) {
        Key(Kind kind, long id) {
            this(kind, id, "");
        }
    }

    Key key();

    /** A built-in source. */
    @Tag(1)
    record Source(String name) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.SOURCE, 0, name);
        }
    }

    /** A PostgreSQL source, with the revision of its last {@link CatalogChange.FollowTables}, or 0. */
    @Tag(2)
    record Followed(SourceDef source, long revision) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.FOLLOWED, source.id());
        }
    }

    @Tag(3)
    record Table(TableDef table) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.TABLE, table.id());
        }
    }

    /** A definition that is computed, as a {@code VIEW}, a {@code DRAFT} or one that is {@code RETIRED}. */
    @Tag(4)
    record View(Kind stage, ViewDef view) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(stage, view.id());
        }
    }

    @Tag(5)
    record Request(Replacements.Request request) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.REQUEST, request.view().id());
        }
    }

    @Tag(6)
    record Closing(long draft) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.CLOSING, draft);
        }
    }

    @Tag(40)
    record Frozen(long view) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.FROZEN, view);
        }
    }

    @Tag(7)
    record Ending(Replacements.Ending ending) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.ENDING, ending.request());
        }
    }

    @Tag(8)
    record Index(IndexDef index) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.INDEX, index.id());
        }
    }

    @Tag(9)
    record Role(RoleDef role) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.ROLE, role.id());
        }
    }

    @Tag(10)
    record Schema(SchemaDef schema) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.SCHEMA, schema.id());
        }
    }

    @Tag(50)
    record Sink(SinkDef sink) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.SINK, sink.id());
        }
    }

    @Tag(60)
    record Kept(KeptView view) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.KEPT, view.object());
        }
    }

    @Tag(11)
    record Inlined(InlinedDef definition) implements CatalogEntry {
        @Override
        public Key key() {
            return new Key(Kind.INLINED, definition.id());
        }
    }
}
