"""Calls the gateways of WebClientsTest through the client that openapi-generator has written."""

import hashlib
import json
import os
import unittest
from collections.abc import Iterator

import openapi_client as api

TIMEOUT_S = 240
DOCUMENT_HASH = hashlib.sha256(b"grade certificate").hexdigest()


def create_client(member: str) -> api.ApiClient:
    gateway = json.loads(os.environ["WUHOLLOW_GATEWAYS"])[member]
    configuration = api.Configuration(host=gateway["url"], access_token=gateway["token"])
    return api.ApiClient(configuration, "Timeout-Seconds", str(TIMEOUT_S))


def create_operation(function: str, **arguments: str) -> api.Operation:
    return api.Operation(contract="grain", function=function, arguments=arguments)


def create_payment(amount: str) -> api.Operation:
    return create_operation(
        "transfer_cash",
        bank="bank1",
        account="python",
        to="trader1",
        to_customer="F7",
        to_account="python",
        amount=amount,
    )


def submit_operations(member: str, *operations: api.Operation) -> str:
    """Returns the height of the commit."""
    body = api.OperationList(operations=list(operations))
    return api.DefaultApi(create_client(member)).submit_transaction(body).height


class ClientTest(unittest.TestCase):
    def test_pays_a_customer_atomically_and_reads_the_statement(self) -> None:
        client = create_client("trader1")
        transactions, grain = api.DefaultApi(client), api.GrainApi(client)
        height = submit_operations(
            "bank1",
            create_operation("open_account", owner="trader1", account="python"),
            create_operation("open_account", owner="trader1", customer="F7", account="python"),
            create_operation("deposit_cash", owner="trader1", account="python", amount="100"),
        )

        overdraft = api.OperationList(operations=[create_payment("60"), create_payment("41")])
        with self.assertRaises(api.exceptions.UnprocessableEntityException) as caught:
            transactions.submit_transaction(overdraft, min_height=height)
        assert isinstance(caught.exception.data, api.Problem)
        self.assertEqual(caught.exception.data.operation_index, 1)

        deal = api.OperationList(operations=[create_payment("60"), create_payment("0.25")])
        digest = transactions.preview_operations(deal).digest
        commit = transactions.submit_transaction(deal, "python-deal", preview_digest=digest)
        self.assertTrue(transactions.submit_transaction(deal, "python-deal").replayed)
        content = transactions.get_transaction(commit.transaction_id).content
        assert content and content.operations
        self.assertEqual([call.function for call in content.operations], ["transfer_cash"] * 2)

        grain.grain_transfer_cash(
            api.GrainTransferCashRequest(
                bank="bank1",
                customer="F7",
                account="python",
                to="trader1",
                to_account="python",
                amount="10",
            )
        )
        statement = grain.grain_report_account_statement(
            "bank1", "trader1", "python", customer="F7"
        )
        self.assertEqual([row.balance for row in statement.rows], ["60.00", "60.25", "50.25"])

    def test_confirms_a_withdrawal_and_freezes_the_account(self) -> None:
        bank, owner = (
            api.GrainApi(create_client("bank1")),
            api.GrainApi(create_client("warehouse1")),
        )
        height = submit_operations(
            "bank1",
            create_operation("open_account", owner="warehouse1", account="python"),
            create_operation("deposit_cash", owner="warehouse1", account="python", amount="5"),
        )
        request = api.GrainRequestWithdrawalRequest(
            bank="bank1", account="python", withdrawal="P1", amount="2"
        )
        height = owner.grain_request_withdrawal(request, min_height=height).height

        self.assertEqual(len(bank.grain_report_pending_actions(min_height=height).rows), 1)
        bank.grain_confirm_withdrawal(
            api.GrainConfirmWithdrawalRequest(owner="warehouse1", withdrawal="P1")
        )
        bank.grain_freeze_account(
            api.GrainFreezeAccountRequest(owner="warehouse1", account="python")
        )

        account = bank.grain_get_account("bank1", "warehouse1", "python").result
        self.assertEqual((account.balance, account.frozen), ("3.00", True))

    def test_issues_receipts_with_a_document_and_pages_through_them(self) -> None:
        grain = api.GrainApi(create_client("warehouse1"))
        grain.grain_register_site(
            api.GrainRegisterSiteRequest(site="python", location="Ames", license="P-1")
        )
        for serial in ("71", "72", "73"):
            grain.grain_issue_receipt(
                api.GrainIssueReceiptRequest(
                    site="python",
                    ticket=f"P{serial}",
                    serial=serial,
                    owner="trader1",
                    customer="F7",
                    commodity="corn",
                    grade="2",
                    gross="56000",
                    documents=f"grade:{DOCUMENT_HASH}",
                )
            )

        def list_serials() -> Iterator[str]:
            cursor = None
            while True:
                page = grain.grain_report_holdings(
                    holder="trader1", customer="F7", limit=2, cursor=cursor
                )
                for row in page.rows:
                    assert isinstance(row.actual_instance, api.Receipt)
                    yield row.actual_instance.serial
                if not (cursor := page.next_cursor):
                    return

        self.assertEqual(list(list_serials()), ["71", "72", "73"])
        self.assertIn(DOCUMENT_HASH, grain.grain_get_receipt("warehouse1", "71").result.to_json())


if __name__ == "__main__":
    unittest.main()
