package dev.cenotaph.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.intake.SubjectFile.Entry;
import dev.cenotaph.intake.SubjectFile.Hints;
import dev.cenotaph.intake.SubjectFile.Remark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowChoiceTest {
  private static final String DOWNLOAD =
      "Status,Request Type,subject id/Approved,erasure,cus-1/approved,access,cus-2"
          + "/denied,erasure,cus-3/cancelled,erasure,/verified,erasure,cus-5";

  private static SubjectFile read(String lines, String... where) {
    return SubjectFile.parse(
        (lines.replace('/', '\n') + "\n").getBytes(UTF_8),
        99,
        new Hints(null, false, List.of(where), null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "subject id,Status/cus-1,approved/cus-2,waiting",
        "subject id,Status/cus-1,denied/cus-2,denied",
        "subject id,Status/cus-1,hylätty",
        "subject id,Status/cus-1,approved/cus-2",
        "subject id,requestType/cus-1,erasure/cus-2,copy",
        "subject id;REQUEST_TYPE/cus-1;access",
        "subject id,Approved?/cus-1,yes/cus-2,no",
        "subject id,Approved/cus-1,false",
        "subject id,Withdrawn at/cus-1,/cus-2,2027-01-02",
        "subject id,Cancelled/cus-1,true",
        "subject id,Note/cus-1,by post/cus-2,Denied: no proof",
        "subject id,Note/cus-1,/cus-2,Denied: we could not verify who was asking and wrote back on 3 May",
        "subject id,/cus-1,/cus-2,withdrawn",
        "subject id,Wish/cus-1,Access request",
        "subject,erasure_id,Status/cus-1,1,approved/cus-2,2,denied",
        "subject,Review/cus-1,Passed/cus-2,Failed",
        "subject,Approved by/cus-1,olga/cus-2,",
        "subject,Workflow/cus-1,Export/cus-2,Export",
        "subject,Decyzja/cus-1,przyjęty/cus-2,odrzucony"
      })
  void anyOtherColumnRaisesAQuestionWhateverItsWords(String lines) {
    SubjectFile file = read(lines);

    assertThat(file.entries()).isEmpty();
    assertThat(file.flaws())
        .singleElement()
        .extracting(Remark::text)
        .asString()
        .contains("ask for an erasure?");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "subject id,Status,/cus-1,,/cus-2",
        "subject,result,erasure_id,state,ticket/cus-1,new,1,complete,access/cus-2,held,h2,held,"
      })
  void emptyColumnsAndOurOwnRaiseNone(String lines) {
    assertThat(read(lines).entries()).extracting(Entry::subject).containsExactly("cus-1", "cus-2");
  }

  @Test
  void onlyTheChosenRowsAreTakenAndTheRestAreCounted() {
    SubjectFile file =
        read(DOWNLOAD, "status=approved", " Status = verified", "Request Type=Erasure");

    assertThat(file.entries()).extracting(Entry::subject).containsExactly("cus-1", "cus-5");
    assertThat(file.notes())
        .singleElement()
        .extracting(Remark::text)
        .asString()
        .contains("3 row(s)", "Request Type=access", "Status=denied");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "subject,Status/cus-1,approved/cus-2,approved/cus-2,withdrawn",
        "subject,Status/cus-1,approved/cus-2,withdrawn/cus-2,approved",
        "subject,Status/cus-1,approved/cus-2,approved/=\"cus-2\",withdrawn",
        "subject,Status/cus-1,approved/=\"cus-2\",approved/ cus-2 ,withdrawn",
        "subject,Status,erasure_id/cus-1,approved,1/cus-2,approved,2/'cus-2,withdrawn,3"
      })
  void aSubjectWhoAlsoHasARowThatWasLeftOutIsRefusedByName(String lines) {
    SubjectFile file = read(lines, "Status=approved");

    assertThat(file.entries()).isEmpty();
    assertThat(file.flaws())
        .singleElement()
        .extracting(Remark::text)
        .asString()
        .contains("\"cus-2\"", "Status=withdrawn", "Delete");
  }

  @Test
  void choosingFromOneColumnLeavesTheOtherInDoubt() {
    assertThat(read(DOWNLOAD, "Status=approved").flaws())
        .singleElement()
        .extracting(Remark::text)
        .asString()
        .contains("Request Type", "access");
    assertThat(read(DOWNLOAD, "Status=approved", "Request Type=*").entries()).hasSize(2);
  }

  @Test
  void aChoiceThatCannotBeAppliedLeavesNothingToErase() {
    for (String lines :
        List.of(
            "cus-1/cus-2",
            "subject/cus-1",
            "subject,n/cus-1,1",
            "subject,Status,Status/cus-1,approved,denied",
            "Status,subject,n/approved,1001,7/Status,n,subject/approved,1002,1003")) {
      SubjectFile file = read(lines, "Status=approved");
      assertThat(file.flaws()).as(lines).isNotEmpty();
      assertThat(file.entries()).isEmpty();
    }
    assertThatIllegalArgumentException().isThrownBy(() -> read(DOWNLOAD, "approved"));
  }
}
