package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Records;
import java.io.IOException;
import java.nio.file.Files;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreAddressTest {
    @Test
    void aSavedS3AddressIsReadAndWrittenAsEver() {
        BsonDocument saved = BsonDocument.parse("{bucket: 'backups', prefix: 'prod'}");
        StoreAddress address = Records.fromDocument(saved, StoreAddress.class);

        assertThat(address.scheme()).isEqualTo(Scheme.S3);
        assertThat(Records.toDocument(StoreAddress.parse(address.toString(), null)))
                .isEqualTo(saved);
    }

    /** A release that knows only S3 drops the fields that it does not know, and would write to any bucket that is named. */
    @Test
    void anotherKindIsSavedInTheSameFieldsAndNamesNoBucket() {
        assertThat(Records.toDocument(StoreAddress.parse(" FILE:///srv//My backups/", null)))
                .isEqualTo(BsonDocument.parse("{bucket: '', prefix: 'file:///srv/My backups'}"));
    }

    /** Requests and the log's fills hold such addresses. */
    @Test
    void anEarlierReleasesAddressHasNoLandmarksAndStaysWhole() throws IOException {
        BsonDocument saved = BsonDocument.parse(
                Files.readString(Fixture.named("0.3.0-address.json").folder()));

        StoreAddress address = Records.fromDocument(saved, StoreAddress.class);

        assertThat(address.landmarks()).isNull();
        assertThat(Records.toDocument(address)).isEqualTo(saved);
    }

    @Test
    void anEndpointIsKeptOnlyForTheSameKind() {
        StoreAddress saved = StoreAddress.parse("s3://backups", "127.0.0.1:9000");

        assertThat(saved.endpointFor("s3://other")).isEqualTo("http://127.0.0.1:9000");
        assertThat(saved.endpointFor("file:///other")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://backups/Prod/eu", "S3://backups/Prod/eu/", " s3:///backups//Prod/eu//\n"})
    void readsAnAddressAsPeopleTypeIt(String url) {
        assertThat(StoreAddress.parse(url, " ")).isEqualTo(new StoreAddress("backups", "Prod/eu", null));
    }

    @ParameterizedTest
    @CsvSource({
        "HTTP://Store:9000/, http://store:9000",
        "localhost:9000, http://localhost:9000",
        "127.0.0.1:9000, http://127.0.0.1:9000",
        "s3.example.com, https://s3.example.com"
    })
    void readsAnEndpointAsPeopleTypeIt(String typed, String endpoint) {
        assertThat(StoreAddress.parse("s3://backups", typed)).isEqualTo(new StoreAddress("backups", "", endpoint));
    }

    @ParameterizedTest
    @CsvSource({
        "/srv/backups, , store serve",
        "az://id:hunter2@backups, , az://CONTAINER/PREFIX",
        "gs://backups, http://127.0.0.1:9000/account, no path",
        "file://srv/backups, , three slashes",
        "file:///, , file:///FOLDER",
        "file:///srv/backups, 127.0.0.1:9000, no host or endpoint",
        "file:///srv/../backups, , '..'",
        "s3://, , s3://BUCKET/PREFIX",
        "s3://host:9000/backups, , --endpoint",
        "s3://id:hunter2@backups, , credentials",
        "az://backups/prod?sv=1&sig=hunter2, , credentials",
        "http://127.0.0.1/backups?sig=hunter2, , credentials",
        "az://backups, http://127.0.0.1:9000/?sig=hunter2, credentials",
        "AccountName=a;AccountKey=hunter2, , credentials",
        "s3://backups/../other, , '..'",
        "s3://backups, http://id:hunter2@host, credentials",
        "s3://backups, http://host/backups, no path",
        "s3://backups, ftp://host, http://HOST:PORT",
        "s3://backups, http://host:99999, http://HOST:PORT"
    })
    void namesWhatIsWrong(String url, String endpoint, String advice) {
        assertThatThrownBy(() -> StoreAddress.parse(url, endpoint))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(advice)
                .hasMessageNotContaining("hunter2");
    }
}
