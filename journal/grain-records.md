# Records of the grain contract

## Problem

Every written key and value is stored with its transaction forever, within a budget of about 130
bytes per result. Guards protect records from rivals, but peers endorse automatically, so the
records must also protect each party from a caller that follows the contract to the letter.

The options below were compared on paper; none was built twice.

## Choices

| Question | Options | Choice |
|---|---|---|
| Value encoding | JSON; Protocol Buffers (a tag byte per field); untagged varints | Untagged, with a version byte. A receipt with a short site and ticket is under 32 bytes. |
| Serial in the key | Plain decimal (lists 10 before 9); a length letter first (about 4 bytes shorter); 12 padded digits | Padded: conflict messages show keys to users. |
| Serials of children | `parent.1` (grows with each split); a counter (hot); any number that the holder picks (can take the warehouse's next serial) | A separate range, picked by the caller or derived from the transaction ID. |
| Ended receipts | Delete; keep | Keep, still guarded by the last holder. After a delete the warehouse alone could recreate the serial. |
| Balance creation | At `register_site`, for every commodity; at first use | At first use. Only that transaction reads the key. |

## Holes in the first design

- A buyer that states only the price can be cheated: the seller redeems part of the receipt and
  offers the rest at the same price. Always requiring `quantity` would cost about 10 bytes per
  settlement, so it is required only for a partly redeemed receipt. Loan terms record quantities
  for the same reason.
- With `open_loan` and `open_credit` as the only steps, a bank could bind a borrower or spend an
  applicant's cash on nothing but their peers' endorsements. `request_loan` and `request_credit`
  carry their signatures, and terms can be withdrawn but never replaced.
- The bank alone guards a loan's or a credit's status, so it can forge one. The contract therefore
  moves a title only if the title itself names that loan or credit.
- An applicant can empty its account after a presentation. Reserving the cash would make
  `close_credit` need the applicant's endorsement; instead the bank can pay and take the title.
