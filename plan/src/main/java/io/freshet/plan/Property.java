package io.freshet.plan;

import io.freshet.core.codec.Tag;

/** Something that the catalog knows of an object of any kind. It ends with that object. */
public sealed interface Property extends CatalogEntry {
    long object();

    /** How often clients have changed its definition. A view that is only planned again keeps its version. */
    @Tag(20)
    record Version(long object, long number) implements Property {
        @Override
        public Key key() {
            return new Key(Kind.VERSION, object);
        }
    }
}
