# Annotations for the gateway's OpenAPI document and forms; docs/reference/gateway.md describes the format.
parameters:
  warehouse: {x-member: warehouse}
  destination: {x-member: warehouse}
  bank: {x-member: bank}
  shipper: {x-member: shipper}
  owner: {x-member: any}
  holder: {x-member: any}
  buyer: {x-member: any}
  borrower: {x-member: any}
  applicant: {x-member: any}
  beneficiary: {x-member: any}
  commodity: {description: "A name from list_commodities, such as corn."}
  unit: {enum: [lb, kg], description: "Default: lb."}
  currency: {description: "Default: USD."}
  ticket: {description: Number of the scale ticket.}
  serial: {description: Number of the receipt.}
  serials: {description: Separated by commas.}
  new_serial: {description: "Default: an unused one."}
  new_serials: {description: "Separated by commas. Default: unused ones."}
  gross: {description: "In the site's unit, or as 5000bu."}
  tare: {description: "In the site's unit."}
  quantity: {description: "In the site's unit, or as 5000bu."}
  quantities: {description: Separated by a comma and a space. A remainder gets its own receipt.}
  measured: {description: "In the site's unit, or as 5000bu."}
  moisture: {description: "Percent, such as 18.5."}
  base_moisture: {description: "Percent. Default: that of the commodity."}
  shrink: {description: "Percent per point of moisture. Default: 1.4."}
  tolerance: {description: Percent of the quantity.}
  amount: {description: Such as 22362.50.}
  principal: {description: Such as 22362.50.}
  interest: {description: "An amount, not a rate."}
  price: {description: "For the whole receipt, such as 22362.50."}
  price_per_bushel: {description: Instead of a price.}
  account: {description: Name of the account at the bank.}
  bank_account: {description: "The bank's own account."}
  expires: {format: date-time}
  maturity: {format: date-time}
  date: {format: date, description: "Default: today."}
  time_zone: {description: "Such as America/Chicago. Default: UTC."}
  receipts: {description: "Each as warehouse/serial, separated by commas."}
  shares: {description: "Each receipt's relative part of the debt, such as 60, 40. Every member can read them. Default: by weight."}
  grace_period: {description: "From the maturity until the bank can enforce, such as P7D. Default: the network's minimum."}
  dispute_period: {description: "By how much a dispute postpones that, such as P30D. Default: the network's minimum."}
  arbiter: {x-member: any, description: "Can bar the enforcement of a disputed loan. Neither a party nor an issuer."}
  decision: {enum: [honor, refuse]}
  discrepancies: {description: Separated by semicolons. Required for a refusal.}
  pledged: {enum: ["true", "false"]}
  documents: {description: "Up to 8 of NAME:SHA256, separated by commas, such as invoice.pdf:9f86...0a08. They can never change."}
  terms_hash: {description: Salted hash of private terms in 64 hexadecimal digits.}
  memo: {description: Every member can read it.}
  limit: {description: "Rows per page. Default: 100."}
  party: {x-member: any, description: "Default: the caller."}
  customer: {description: "Opaque ID of the member's customer, such as a farmer. Every member can read it. Default: the member itself, or a confined identity's customer."}
  to_customer: {description: "The recipient's customer. Default: the recipient itself."}
  buyer_customer: {description: "The buyer's customer, for whom alone it can buy. Default: the buyer itself."}
  beneficiary_customer: {description: "The beneficiary's customer. Default: the beneficiary itself."}
  new_customer: {description: "Default: the current customer, or none with a new holder."}
  withdrawal: {description: Name of the withdrawal.}
  new_holder: {x-member: any, description: "Default: the current holder."}
  kind: {enum: [receipt, shipment]}
  text: {description: "The start of a serial or a ticket, or of a word in the name of a shipment, loan or credit."}
  own: {enum: ["true", "false"], description: "Only the member's own records, or only its customers'."}
  shortfall: {enum: ["true", "false"], description: Whether the receipts of the site exceed its stock.}
  due_from: {format: date-time}
  due_before: {format: date-time}
  presentation: {description: "Number of the examined presentation. Default: 1."}
  amendment: {description: Number of the examined amendment.}
  correction: {description: Name of the correction.}
  reversal: {description: Name of the reversal.}
  deposit: {description: Transaction ID of the mistaken deposit.}
  from: {description: The previous page's next_from.}
functions:
  register_site:
    summary: Register a site
    role: warehouse
    required: [site, location, license]
  issue_receipt:
    summary: Issue a receipt
    role: warehouse
    required: [site, ticket, serial, owner, commodity, grade, gross]
  adjust_stock:
    summary: Adjust the stock
    role: warehouse
    required: [site, commodity, measured, reason]
    result: {$ref: "#/components/schemas/StockAdjustment"}
  deliver_shipment:
    summary: Deliver a shipment
    role: warehouse
    required: [shipper, shipment, ticket, serial, gross]
  offer_trade:
    summary: Offer for sale
    role: owner
    required: [warehouse, serial, buyer, bank, account]
  cancel_offer:
    summary: Cancel an offer
    role: owner
    required: [warehouse, serial]
  settle_trade:
    summary: Buy an offered receipt
    role: owner
    required: [warehouse, serial, price, account, quantity, site, commodity, unit]
    parameters:
      account: {description: "The buyer's account."}
      bank: {description: "The buyer's bank. Default: the offer's."}
      unit: {description: "The receipt's unit as the buyer read it."}
      grade: {description: "Required unless the receipt has no grade."}
      despite_correction: {description: "Name of a requested correction of the receipt, to buy it all the same."}
  transfer_receipt:
    summary: Transfer a receipt
    role: owner
    required: [warehouse, serial, to]
    parameters:
      to: {x-member: any}
  split_receipt:
    summary: Split a receipt
    role: owner
    required: [warehouse, serial, quantities]
    result: {$ref: "#/components/schemas/NewSerials"}
  merge_receipts:
    summary: Merge receipts
    role: owner
    required: [warehouse, serials]
    result: {$ref: "#/components/schemas/NewSerials"}
  pledge_receipt:
    summary: Pledge a receipt
    role: owner
    required: [warehouse, serial, bank]
  redeem_receipt:
    summary: Load out
    role: owner
    required: [warehouse, serial]
    parameters:
      quantity: {description: "In the site's unit, or as 5000bu. Default: all."}
  ship_lot:
    summary: Ship a lot
    role: owner
    required: [warehouse, serial, shipper, shipment, destination, destination_site]
    parameters:
      tolerance: {description: "Percent by which the outturn may differ without the holder's acceptance. Default: 0.5."}
  withdraw_cash:
    summary: Withdraw cash
    role: owner
    required: [bank, account, amount]
  transfer_cash:
    summary: Make a payment
    role: owner
    required: [bank, account, to, to_account, amount]
    parameters:
      to: {x-member: any}
      to_account: {description: "Name of the recipient's account."}
      to_bank: {x-member: bank, description: "The recipient's bank. Default: the payer's."}
  request_withdrawal:
    summary: Request a withdrawal
    role: owner
    required: [bank, withdrawal, account, amount]
  cancel_withdrawal:
    summary: Cancel a withdrawal request
    role: owner
    required: [bank, withdrawal]
  request_loan:
    summary: Request a loan
    role: owner
    required: [bank, loan, receipts, principal, maturity, account]
  withdraw_loan_request:
    summary: Withdraw a loan request
    role: owner
    required: [bank, loan]
  repay_loan:
    summary: Repay a loan
    role: owner
    required: [bank, loan]
    parameters:
      amount: {description: "Default: what frees the stated receipts."}
      release: {description: "How many receipts the payment frees, in the loan's order. Default: all, or with an amount, 0."}
  dispute_loan:
    summary: Dispute a loan
    role: owner
    required: [bank, loan]
    parameters:
      reason: {description: "Every member can read it. A dispute postpones the enforcement once."}
  decide_dispute:
    summary: Decide a dispute
    role: admin
    required: [bank, borrower, loan, decision]
    parameters:
      decision: {enum: [bar, lift, release], description: "Bar the enforcement, lift a bar, or release the collateral. Each needs a majority of the members, except the arbiter's bar. A vote is final."}
  protect_loan:
    summary: Protect the collateral of an earlier loan
    required: [bank, borrower, loan]
  tender_repayment:
    summary: Retired; use dispute_loan
    role: retired
    required: [bank, loan]
  collect_repayment:
    summary: Retired; use repay_loan
    role: retired
    required: [borrower, loan]
  request_credit:
    summary: Request a letter of credit
    role: owner
    required: [bank, credit, beneficiary, amount, commodity, quantity, expires, account]
  withdraw_credit_request:
    summary: Withdraw a credit request
    role: owner
    required: [bank, credit, beneficiary]
  present_documents:
    summary: Present documents
    role: owner
    required: [bank, credit, account]
  open_account:
    summary: Open an account
    role: bank
    required: [owner, account]
  deposit_cash:
    summary: Deposit cash
    role: bank
    required: [owner, account, amount]
  freeze_account:
    summary: Freeze an account
    role: bank
    required: [owner, account]
    parameters:
      reason: {description: Every member can read it.}
  unfreeze_account:
    summary: Unfreeze an account
    role: bank
    required: [owner, account]
  set_withdrawal_policy:
    summary: Set whether withdrawals need confirmation
    role: bank
    required: [confirmation]
    parameters:
      confirmation: {enum: [required, none, default], description: "With default, an owner follows the whole bank's policy again."}
      owner: {description: "Default: all owners without a policy of their own."}
  confirm_withdrawal:
    summary: Confirm a withdrawal
    role: bank
    required: [owner, withdrawal]
  decline_withdrawal:
    summary: Decline a withdrawal
    role: bank
    required: [owner, withdrawal]
  decline_loan:
    summary: Decline a loan request
    role: bank
    required: [borrower, loan]
  decline_credit:
    summary: Decline a credit request
    role: bank
    required: [applicant, beneficiary, credit]
  release_pledge:
    summary: Release a pledge
    role: bank
    required: [warehouse, serial]
  open_loan:
    summary: Open a loan
    role: bank
    required: [borrower, loan, bank_account]
  enforce_loan:
    summary: Enforce a loan
    role: bank
    required: [loan]
  open_credit:
    summary: Open a letter of credit
    role: bank
    required: [applicant, beneficiary, credit]
  decide_credit:
    summary: Decide on documents
    role: bank
    required: [credit, decision]
  close_credit:
    summary: Close a letter of credit
    role: bank
    required: [credit]
  accept_shipment:
    summary: Accept a shipment
    role: shipper
    required: [shipment]
  cancel_shipment:
    summary: Cancel a shipment request
    required: [shipper, shipment]
  divert_shipment:
    summary: Divert a shipment whose destination has left
    role: owner
    required: [shipper, shipment, destination, destination_site]
  accept_outturn:
    summary: Accept an outturn
    role: owner
    required: [shipper, shipment, quantity]
    parameters:
      quantity: {description: "Net weight in the destination's unit."}
  reclaim_documents:
    summary: Reclaim presented documents
    role: owner
    required: [bank, credit]
  set_correspondent:
    summary: Pay sellers at another bank
    role: bank
    required: [bank, account, bank_account, limit]
    parameters:
      bank: {description: The other bank.}
      account: {description: "This bank's account at the other bank."}
      limit: {description: "Largest payment, and the most that one member can have in flight, or 0 to stop paying."}
  request_correction:
    summary: Request a correction of a receipt
    role: warehouse
    required: [correction, serial, reason]
    parameters:
      new_serial: {description: "Serial of the replacement. Without it, the receipt is only voided."}
  approve_correction:
    summary: Approve a correction
    role: owner
    required: [warehouse, correction]
  cancel_correction:
    summary: Cancel a correction
    required: [warehouse, holder, correction]
  request_reversal:
    summary: Request the reversal of a deposit
    role: bank
    required: [reversal, owner, account, amount, reason]
  approve_reversal:
    summary: Approve a reversal
    role: owner
    required: [bank, reversal]
  cancel_reversal:
    summary: Cancel a reversal
    required: [bank, owner, reversal]
  request_collateral_change:
    summary: Request other collateral
    role: owner
    required: [bank, loan]
    parameters:
      receipts: {description: "All receipts that are to secure the loan, each as warehouse/serial. Omit it to withdraw the request."}
  approve_collateral_change:
    summary: Approve other collateral
    role: bank
    required: [borrower, loan, amendment]
  get_receipt:
    summary: A receipt
    required: [warehouse, serial]
    result: {$ref: "#/components/schemas/Receipt"}
  list_receipts:
    summary: A warehouse's receipts
    required: [warehouse]
    result: {$ref: "#/components/schemas/ReceiptPage"}
  get_balance:
    summary: A site's stock
    required: [warehouse, site, commodity]
    result: {$ref: "#/components/schemas/Goods"}
  list_commodities:
    summary: The commodities that the members have agreed on
    result: {$ref: "#/components/schemas/CommodityList"}
  get_site:
    summary: A site
    required: [warehouse, site]
    result: {$ref: "#/components/schemas/Site"}
  list_sites:
    summary: A warehouse's sites
    required: [warehouse]
    result: {$ref: "#/components/schemas/SitePage"}
  get_lot:
    summary: A lot
    required: [warehouse, ticket]
    result: {$ref: "#/components/schemas/Lot"}
  get_account:
    summary: An account
    required: [bank, owner, account]
    result: {$ref: "#/components/schemas/Account"}
  list_accounts:
    summary: An owner's accounts
    required: [bank, owner]
    result: {$ref: "#/components/schemas/AccountPage"}
  get_withdrawal:
    summary: A withdrawal request
    required: [bank, owner, withdrawal]
    result: {$ref: "#/components/schemas/Withdrawal"}
  get_withdrawal_policy:
    summary: Whether a bank must confirm withdrawals
    required: [bank]
    result: {$ref: "#/components/schemas/WithdrawalPolicy"}
  get_shipment:
    summary: A bill of lading
    required: [shipper, shipment]
    result: {$ref: "#/components/schemas/Shipment"}
  list_shipments:
    summary: A shipper's bills of lading
    required: [shipper]
    result: {$ref: "#/components/schemas/ShipmentPage"}
  get_loan:
    summary: A loan
    required: [bank, loan]
    result: {$ref: "#/components/schemas/Loan"}
  list_loans:
    summary: A bank's loans and requests
    required: [bank]
    result: {$ref: "#/components/schemas/LoanPage"}
  get_credit:
    summary: A letter of credit
    required: [bank, credit]
    result: {$ref: "#/components/schemas/Credit"}
  list_credits:
    summary: A bank's letters of credit and requests
    required: [bank]
    result: {$ref: "#/components/schemas/CreditPage"}
reports:
  holdings:
    summary: Titles in force
    optional: [holder, warehouse, site, commodity, pledged, bank, kind, customer, own, shortfall]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/Title"}
  offers:
    summary: Open offers, by default those to the caller
    optional: [buyer, seller, party, customer, own]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
      seller: {x-member: any}
    row: {$ref: "#/components/schemas/Receipt"}
  collateral:
    summary: Titles that a bank controls
    optional: [bank, holder, shortfall]
    row: {$ref: "#/components/schemas/Title"}
  receipt:
    summary: A receipt, also at an earlier height
    required: [warehouse, serial]
    row: {$ref: "#/components/schemas/Receipt"}
  receipt_history:
    summary: The changes of a receipt, newest first
    required: [warehouse, serial]
    row: {$ref: "#/components/schemas/Revision"}
  provenance:
    summary: The records that a receipt comes from
    required: [warehouse, serial]
    row: {$ref: "#/components/schemas/ProvenanceRecord"}
  daily_position:
    summary: A warehouse's stock movements of a day
    optional: [warehouse, date, site, time_zone]
    row: {$ref: "#/components/schemas/DailyPosition"}
  holding_totals:
    summary: Count and bushels of the titles in force, per commodity
    optional: [holder, warehouse, site, commodity, pledged, bank, kind, customer, own, shortfall, by]
    parameters:
      by: {enum: [commodity, customer], description: "Default: commodity."}
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/HoldingTotal"}
  search:
    summary: Receipts, shipments, loans and credits by a part of their names
    required: [text]
    optional: [kind]
    parameters:
      kind: {enum: [receipt, shipment, loan, credit]}
    row: {$ref: "#/components/schemas/SearchMatch"}
  successors:
    summary: The titles that replaced a receipt
    required: [warehouse, serial]
    row: {$ref: "#/components/schemas/Title"}
  accounts:
    summary: A member's accounts, and a bank's customers'
    optional: [party, bank, owner, currency, customer, own]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/Account"}
  loans:
    summary: A member's loans and requests
    optional: [party, bank, status, borrower, customer, own, due_from, due_before, order, shortfall]
    parameters:
      order: {enum: [name, maturity], description: "Default: name, or maturity for a period."}
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
      status: {enum: [requested, withdrawn, declined, open, overdue, disputed, repaid, enforced]}
    row: {$ref: "#/components/schemas/Loan"}
  credits:
    summary: A member's letters of credit and requests
    optional: [party, bank, status, customer, own, due_from, due_before, order]
    parameters:
      order: {enum: [name, expiry], description: "Default: name, or expiry for a period."}
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
      status: {enum: [requested, withdrawn, declined, open, presented, expired, honored, closed]}
    row: {$ref: "#/components/schemas/Credit"}
  shipments:
    summary: A member's bills of lading and requests
    optional: [party, shipper, status, customer, own]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
      status: {enum: [requested, cancelled, live, presented, delivered]}
    row: {$ref: "#/components/schemas/Shipment"}
  corrections:
    summary: A member's corrections of receipts
    optional: [party, status, customer, own]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
      status: {enum: [requested, approved, cancelled]}
    row: {$ref: "#/components/schemas/Correction"}
  reversals:
    summary: A member's reversals of deposits
    optional: [party, status, customer, own]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
      status: {enum: [requested, approved, cancelled]}
    row: {$ref: "#/components/schemas/Reversal"}
  withdrawals:
    summary: A member's requests to withdraw cash, and those to a bank
    optional: [party, status, customer, own]
    parameters:
      status: {enum: [requested, confirmed, declined, cancelled]}
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/Withdrawal"}
  account_totals:
    summary: The cash of each customer, per currency
    optional: [owner, customer, currency]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/AccountTotal"}
  account_statement:
    summary: An account's postings, with running balances
    required: [bank, owner, account]
    optional: [currency, customer, from, to, time_zone, order]
    parameters:
      from: {format: date, description: The first day.}
      to: {format: date, description: The last day.}
      order: {enum: [oldest, newest], description: "Which posting is first. Default: oldest."}
    row: {$ref: "#/components/schemas/Posting"}
    page: {$ref: "#/components/schemas/Statement"}
  pending_actions:
    summary: What waits for the caller's member
    optional: [kind, customer, own]
    parameters:
      kind: {enum: [offer, correction, reversal, withdrawal, shipment_request, delivery, loan_request, collateral_change, overdue_loan, credit_request, open_credit, presentation, dispute]}
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/PendingAction"}
    page: {$ref: "#/components/schemas/PendingSummary"}
  loan_exposure:
    summary: Totals of the caller's open loans, per bank, borrower and currency
    optional: [bank, borrower, customer, own, currency]
    parameters:
      customer: {description: "Only those of this customer. Default: all, or those of a confined identity's customer."}
    row: {$ref: "#/components/schemas/LoanExposure"}
  correspondents:
    summary: The banks at which a bank pays sellers, or that pay at it
    optional: [party]
    row: {$ref: "#/components/schemas/Correspondent"}
schemas:
  Commodity:
    type: object
    required: [commodity, pounds_per_bushel, base_moisture]
    properties:
      commodity: {type: string}
      pounds_per_bushel: {type: string}
      base_moisture: {type: string}
      retired: {type: boolean, description: No new receipts or credits can have it.}
  CommodityList:
    type: object
    required: [commodities]
    properties:
      commodities: {type: array, items: {$ref: "#/components/schemas/Commodity"}}
  Goods:
    type: object
    required: [warehouse, site, commodity, quantity, unit, bushels]
    properties:
      warehouse: {type: string}
      site: {type: string}
      commodity: {type: string}
      quantity: {type: string}
      unit: {type: string}
      bushels: {type: string}
      grade: {type: string}
  Document:
    type: object
    required: [name, sha256, author]
    properties:
      name: {type: string}
      sha256: {type: string}
      author: {type: string, description: The member that attached it.}
  Holding:
    type: object
    required: [holder, status]
    properties:
      holder: {type: string}
      status: {type: string, enum: [live, pledged, presented, redeemed, split, merged, shipped, delivered, voided, requested, cancelled, unguarded]}
      bank: {type: string}
      loan: {type: string}
      credit: {type: string}
      claimed_holder: {type: string}
      customer: {type: string}
  Offer:
    type: object
    required: [buyer, price, currency, bank, account, expires]
    properties:
      buyer: {type: string}
      price: {type: [string, "null"], description: Null unless your organization may read it.}
      currency: {type: string}
      bank: {type: string}
      account: {type: string}
      expires: {type: string}
      buyer_customer: {type: string}
  Receipt:
    type: object
    allOf:
      - $ref: "#/components/schemas/Goods"
      - $ref: "#/components/schemas/Holding"
    required: [serial]
    properties:
      price_per_bushel: {type: [string, "null"], description: "Of the offer. Only in the reports offers, pending_actions and receipt."}
      gross: {type: string, description: Of its lot. Only in the report receipt.}
      tare: {type: string, description: Of its lot. Only in the report receipt.}
      moisture: {type: string, description: Of its lot. Only in the report receipt.}
      crop_year: {type: string, description: Of its lot. Only in the report receipt.}
      documents: {type: array, items: {$ref: "#/components/schemas/Document"}}
      serial: {type: string}
      partly_redeemed: {type: boolean}
      offer: {$ref: "#/components/schemas/Offer"}
      correction: {type: string, description: Name of a correction that the warehouse has requested.}
      ticket: {type: string}
      parents: {type: array, items: {type: string}}
      memo: {type: string}
      legacy_memo: {type: string}
      note: {type: string}
      site_shortfall: {type: string}
  Shipment:
    type: object
    allOf:
      - $ref: "#/components/schemas/Goods"
      - $ref: "#/components/schemas/Holding"
    required: [shipper, shipment, serial, destination, destination_site]
    properties:
      documents: {type: array, items: {$ref: "#/components/schemas/Document"}}
      outturn_unit: {type: string, description: Of outturn and loss.}
      shipper: {type: string}
      shipment: {type: string}
      serial: {type: string}
      destination: {type: string}
      destination_site: {type: string}
      ticket: {type: string}
      outturn: {type: string}
      loss: {type: string}
      tolerance: {type: string}
      accepted_outturn: {$ref: "#/components/schemas/AcceptedOutturn"}
  Lot:
    type: object
    allOf:
      - $ref: "#/components/schemas/Goods"
    required: [ticket, serial, gross, tare, owner]
    properties:
      ticket: {type: string}
      serial: {type: string}
      gross: {type: string}
      tare: {type: string}
      owner: {type: string}
      moisture: {type: string}
      crop_year: {type: string}
      shipper: {type: string}
      shipment: {type: string}
      customer: {type: string}
  Title:
    anyOf:
      # Generated clients take the first schema that matches, and a shipment has a receipt's fields.
      - $ref: "#/components/schemas/Shipment"
      - $ref: "#/components/schemas/Receipt"
  Site:
    type: object
    required: [site, location, license, unit]
    properties:
      site: {type: string}
      location: {type: string}
      license: {type: string}
      unit: {type: string}
  Account:
    type: object
    required: [account, currency, balance]
    properties:
      account: {type: string}
      currency: {type: string}
      balance: {type: [string, "null"], description: Null unless your organization may read it.}
      bank: {type: string}
      owner: {type: string}
      customer: {type: string}
      frozen: {type: boolean}
      freeze_reason: {type: string}
  Withdrawal:
    type: object
    required: [bank, owner, withdrawal, account, amount, currency, status]
    properties:
      bank: {type: string}
      owner: {type: string}
      customer: {type: string}
      withdrawal: {type: string}
      account: {type: string}
      amount: {type: [string, "null"]}
      currency: {type: string}
      status: {type: string, enum: [requested, confirmed, declined, cancelled]}
      reason: {type: string}
  WithdrawalPolicy:
    type: object
    required: [bank, confirmation]
    properties:
      bank: {type: string}
      owner: {type: string}
      confirmation: {type: string, enum: [required, none]}
  Collateral:
    type: object
    required: [warehouse, serial, quantity]
    properties:
      warehouse: {type: string}
      serial: {type: string}
      quantity: {type: string}
      site: {type: string}
      commodity: {type: string}
      grade: {type: string}
      unit: {type: string}
      bushels: {type: string}
      share: {type: string}
      release_amount: {type: [string, "null"]}
  Vote:
    type: object
    required: [member, decision]
    properties:
      member: {type: string}
      decision: {type: string, enum: [bar, lift, release]}
  Dispute:
    type: object
    required: [status, votes]
    properties:
      status: {type: string, enum: [pending, expired, barred, lifted, released]}
      reason: {type: string}
      decision: {type: string, enum: [bar, lift, release]}
      votes: {type: array, items: {$ref: "#/components/schemas/Vote"}}
  Loan:
    type: object
    required: [bank, loan, borrower, status, principal, repayment, currency, maturity, account, receipts]
    properties:
      shortfall: {type: boolean, description: One of its receipts is at a site with a shortfall. Only in reports.}
      lapses: {type: string, description: From then on a request cannot be opened.}
      lapsed: {type: boolean}
      unpaid: {type: [string, "null"], description: What was outstanding at the enforcement.}
      bank: {type: string}
      loan: {type: string}
      borrower: {type: string}
      status: {type: string, enum: [requested, withdrawn, declined, open, repaid, enforced]}
      principal: {type: [string, "null"]}
      repayment: {type: [string, "null"]}
      currency: {type: string}
      maturity: {type: string}
      account: {type: string}
      receipts: {type: array, items: {$ref: "#/components/schemas/Collateral"}}
      repaid: {type: [string, "null"]}
      outstanding: {type: [string, "null"]}
      overdue: {type: boolean}
      grace_end: {type: string}
      dispute_end: {type: string}
      arbiter: {type: string}
      unprotected: {type: boolean}
      dispute: {$ref: "#/components/schemas/Dispute"}
      amendment: {$ref: "#/components/schemas/Amendment"}
      customer: {type: string}
  Presentation:
    type: object
    required: [account]
    properties:
      documents: {type: array, items: {$ref: "#/components/schemas/Document"}}
      account: {type: string}
      warehouse: {type: string}
      serial: {type: string}
      shipper: {type: string}
      shipment: {type: string}
      number: {type: string}
  Credit:
    type: object
    required: [bank, credit, applicant, beneficiary, status, amount, currency, commodity, quantity, unit, tolerance, expires, account, discrepancies]
    properties:
      lapsed: {type: boolean, description: The request can no longer be opened.}
      paid: {type: boolean}
      bank: {type: string}
      credit: {type: string}
      applicant: {type: string}
      beneficiary: {type: string}
      status: {type: string, enum: [requested, withdrawn, declined, open, presented, honored, closed]}
      amount: {type: [string, "null"]}
      currency: {type: string}
      commodity: {type: string}
      quantity: {type: string}
      unit: {type: string}
      tolerance: {type: string}
      expires: {type: string}
      account: {type: string}
      discrepancies: {type: array, items: {type: string}}
      presentation: {$ref: "#/components/schemas/Presentation"}
      expired: {type: boolean}
      customer: {type: string}
      beneficiary_customer: {type: string}
  ReceiptPage:
    type: object
    required: [receipts]
    properties:
      receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
      next_serial: {type: string}
  SitePage:
    type: object
    required: [sites]
    properties:
      sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
      next_site: {type: string}
  AccountPage:
    type: object
    required: [accounts]
    properties:
      accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
      next_account: {type: string}
  ShipmentPage:
    type: object
    required: [shipments]
    properties:
      shipments: {type: array, items: {$ref: "#/components/schemas/Shipment"}}
      next_from: {type: string}
  LoanPage:
    type: object
    required: [loans]
    properties:
      loans: {type: array, items: {$ref: "#/components/schemas/Loan"}}
      next_from: {type: string}
  CreditPage:
    type: object
    required: [credits]
    properties:
      credits: {type: array, items: {$ref: "#/components/schemas/Credit"}}
      next_from: {type: string}
  NewSerials:
    type: object
    required: [serials]
    properties:
      serials: {type: array, items: {type: string}}
  StockAdjustment:
    type: object
    required: [difference]
    properties:
      difference: {type: string}
  Revision:
    type: object
    required: [height]
    properties:
      redeemed: {type: string, description: The weight of this load-out.}
      cancelled_offer: {type: boolean}
      height: {type: string}
      receipt: {$ref: "#/components/schemas/Receipt"}
      index: {type: string}
      transaction_id: {type: string}
      time: {type: string}
      function: {type: string}
      organization: {type: string}
      identity: {type: string}
      arguments: {type: object, additionalProperties: {type: [string, "null"]}}
  ProvenanceRecord:
    type: object
    allOf:
      - $ref: "#/components/schemas/Goods"
    required: [id, kind, sources]
    properties:
      load_outs: {type: array, items: {$ref: "#/components/schemas/LoadOut"}}
      documents: {type: array, items: {$ref: "#/components/schemas/Document"}}
      gross: {type: string}
      tare: {type: string}
      id: {type: string}
      kind: {type: string, enum: [receipt, lot, shipment]}
      sources: {type: array, items: {type: string}}
      serial: {type: string}
      holder: {type: string}
      status: {type: string}
      owner: {type: string}
      ticket: {type: string}
      shipper: {type: string}
      shipment: {type: string}
      destination: {type: string}
      moisture: {type: string}
      customer: {type: string}
  AccountTotal:
    type: object
    required: [owner, customer, currency, count, balance]
    properties:
      owner: {type: string}
      customer: {type: string}
      currency: {type: string}
      count: {type: string}
      balance: {type: [string, "null"]}
  Statement:
    type: object
    required: [bank, owner, account, currency, opening_balance, closing_balance]
    properties:
      bank: {type: string}
      owner: {type: string}
      account: {type: string}
      currency: {type: string}
      opening_balance: {type: string}
      closing_balance: {type: string}
      customer: {type: string}
  Posting:
    type: object
    required: [height, index, transaction_id, time, function, organization, identity, amount, balance, currency]
    properties:
      height: {type: string}
      index: {type: string}
      transaction_id: {type: string}
      time: {type: string}
      function: {type: string}
      organization: {type: string}
      identity: {type: string}
      balance: {type: string}
      currency: {type: string}
      counterparty: {type: string}
      counterparty_customer: {type: string}
      counterparty_bank: {type: string}
      counterparty_account: {type: string}
      memo: {type: string}
      subject: {type: string}
      amount: {type: string, description: Negative for a debit.}
  PendingAction:
    type: object
    required: [kind, action, name, counterparty]
    properties:
      name: {type: string}
      counterparty: {type: string}
      customer: {type: string}
      amount: {type: [string, "null"]}
      currency: {type: string}
      deadline: {type: string}
      kind: {type: string, enum: [offer, correction, reversal, withdrawal, shipment_request, delivery, loan_request, collateral_change, overdue_loan, credit_request, open_credit, presentation, dispute]}
      action: {type: string, description: The function to call.}
      receipt: {$ref: "#/components/schemas/Receipt"}
      shipment: {$ref: "#/components/schemas/Shipment"}
      loan: {$ref: "#/components/schemas/Loan"}
      credit: {$ref: "#/components/schemas/Credit"}
      correction: {$ref: "#/components/schemas/Correction"}
      reversal: {$ref: "#/components/schemas/Reversal"}
      withdrawal: {$ref: "#/components/schemas/Withdrawal"}
  PendingSummary:
    type: object
    required: [counts]
    properties:
      counts: {type: object, additionalProperties: {type: string}, description: "By kind, up to 1000."}
      lower_bounds: {type: array, items: {type: string}, description: "The kinds that can have more actions than their count, even if that is 0."}
  LoanExposure:
    type: object
    required: [bank, borrower, currency, count, principal, outstanding, overdue, overdue_count, disputed_count, shortfall_count]
    properties:
      bank: {type: string}
      borrower: {type: string}
      currency: {type: string}
      count: {type: string}
      principal: {type: [string, "null"]}
      outstanding: {type: [string, "null"]}
      overdue: {type: [string, "null"]}
      overdue_count: {type: string}
      disputed_count: {type: string}
      shortfall_count: {type: string}
      customer: {type: string}
      next_maturity: {type: string}
  LoadOut:
    type: object
    required: [time, quantity]
    properties:
      time: {type: string}
      quantity: {type: string}
  LoanMatch:
    type: object
    allOf:
      - $ref: "#/components/schemas/Loan"
    required: [kind]
    properties:
      kind: {type: string, enum: [loan]}
  CreditMatch:
    type: object
    allOf:
      - $ref: "#/components/schemas/Credit"
    required: [kind]
    properties:
      kind: {type: string, enum: [credit]}
  ShipmentMatch:
    type: object
    allOf:
      - $ref: "#/components/schemas/Shipment"
    required: [kind]
    properties:
      kind: {type: string, enum: [shipment]}
  ReceiptMatch:
    type: object
    allOf:
      - $ref: "#/components/schemas/Receipt"
    required: [kind]
    properties:
      kind: {type: string, enum: [receipt]}
  SearchMatch:
    anyOf:
      - $ref: "#/components/schemas/LoanMatch"
      - $ref: "#/components/schemas/CreditMatch"
      - $ref: "#/components/schemas/ShipmentMatch"
      - $ref: "#/components/schemas/ReceiptMatch"
  DailyPosition:
    type: object
    required: [warehouse, site, commodity, unit, opening, issued, delivered, redeemed, shipped, adjusted, closing]
    properties:
      warehouse: {type: string}
      site: {type: string}
      commodity: {type: string}
      unit: {type: string}
      opening: {type: string}
      issued: {type: string}
      delivered: {type: string}
      redeemed: {type: string}
      shipped: {type: string}
      adjusted: {type: string}
      closing: {type: string}
      corrected: {type: string}
      receipted: {type: string}
      shortfall: {type: string}
  AcceptedOutturn:
    type: object
    required: [quantity, unit, grade]
    properties:
      quantity: {type: string}
      unit: {type: string}
      grade: {type: string}
  Amendment:
    type: object
    required: [number]
    properties:
      number: {type: string}
      receipts: {type: array, items: {$ref: "#/components/schemas/Collateral"}}
  HoldingTotal:
    type: object
    required: [commodity, count, bushels, shortfall_count]
    properties:
      customer: {type: string}
      commodity: {type: string}
      count: {type: string}
      bushels: {type: string}
      shortfall_count: {type: string}
  Replacement:
    type: object
    required: [serial, holder, site, commodity, grade, quantity, unit, bushels]
    properties:
      serial: {type: string}
      holder: {type: string}
      site: {type: string}
      commodity: {type: string}
      grade: {type: string}
      quantity: {type: string}
      unit: {type: string}
      bushels: {type: string}
      customer: {type: string}
  Correction:
    type: object
    required: [warehouse, serial, holder, correction, status, reason]
    properties:
      warehouse: {type: string}
      serial: {type: string}
      holder: {type: string}
      correction: {type: string}
      status: {type: string}
      reason: {type: string}
      replacement: {$ref: "#/components/schemas/Replacement"}
      superseded: {type: boolean, description: "In reports: a later request for the receipt has replaced this one."}
      customer: {type: string}
  Reversal:
    type: object
    required: [bank, owner, reversal, account, amount, currency, status, reason]
    properties:
      bank: {type: string}
      owner: {type: string}
      reversal: {type: string}
      account: {type: string}
      amount: {type: [string, "null"], description: Null unless your organization may read it.}
      currency: {type: string}
      status: {type: string}
      reason: {type: string}
      deposit: {type: string}
      customer: {type: string}
  Correspondent:
    type: object
    required: [bank, correspondent, account, bank_account, limit, currency]
    properties:
      bank: {type: string}
      correspondent: {type: string}
      account: {type: string}
      bank_account: {type: string}
      limit: {type: string}
      currency: {type: string}
