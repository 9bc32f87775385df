# Unread columns of a payment file

## Problem

`pay` reads a value date under 16 column names. Under any other name it paid the row at once, which cannot be undone.
Yet exports have many other columns with dates, and the releases ignore them.

## What failed

The first design decided by the column's name, and then asked whether the cell looked like any date. Independent, model-run tests
broke it seven times, in both directions: [three](bugs/invoices-ordinary-columns-refuse-paid-file.md) refused ordinary columns, and
[four](bugs/last-decimal-date-pays-early.md) paid early. Each fix extended a list of words, and a word that the list lacked meant an early payment.

## Design

Only a date after the ledger's time can make a payment early, so the cell's value decides, and the name only sets the required certainty.

| Name | Refused if the cell |
|---|---|
| Refers to an execution (`Value Dt`, `Pay on`) | May be a future date, under any reading |
| Unknown (`振込日`, `Date`) | Is a future date under every reading, while the file has an unpaid row and no `value_date` |
| Refers to something else (`Due date`, `Expiry`, `note`) | Never, unless `--schedule` finds no `value_date` |

A word that the lists lack now costs a refusal that names the column. A past date never refuses, so an old file stays repeatable.

An independent, model-run test broke the first version of this design [in both directions](bugs/locks-column-stems-pay-early.md), mostly through unrelated stems inside words.

## Rejected

- **Refusing every future date.** Paying before an invoice's due date is the ordinary case.
- **Any reading under an unknown name.** `Date` = `10/01/2027` on 10 January would be refused, because it may mean 1 October.

## Limit

Under an unknown name, a date that has one reading in the past is ignored, and so are bare digits unless the name has a word for "date".
A year of two digits is at most two years ahead.
