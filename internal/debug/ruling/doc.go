// Package ruling owns one fact: an answer's outcome. Nothing else sets one, for a query, a page, a case or a sweeper's listing.
//
// The stages give a Claim, which is the answer if no doubt is left, or a Doubt, which is why there can be none.
// Decide makes a report of the two. It reads no record and no clock, and changes nothing that it is given.
//
// Doubts cost reads to find, so a driver looks for them in a fixed order, and stops at the first.
package ruling
